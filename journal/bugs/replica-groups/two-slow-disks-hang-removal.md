# `machine remove` never finished beside two slow stores

**Found by** an independent model tester of the stores' fixes.

**How it showed.** On five machines, each sync of two stores took 300 ms more. The removal of a third machine had not returned after 100 s.

**Cause.** A store retired only once two of those that stay were whole. The departing store and the fast one completed every snapshot, so neither slow one ever was.
The leader also chose a slow successor although a fast one was free, unless it had been slow for 15 `T`.

**Fix.** A departing store retires once one other is whole and the rest [trail](slower-disk-hangs-removal.md). Snapshots then wait for a slow store, which becomes whole.
The retiring store keeps its data until a quorum is whole, as before. A store that reports a slow disk comes after a fast one as a successor, unless that loses a rack.

**Tests.** `a_removed_store_retires_beside_two_slow_ones_and_keeps_its_data_until_a_quorum_is_whole`,
`a_store_whose_disk_has_just_become_slow_is_no_successor_while_a_fast_one_is_free`. The tester's script passes.

**Cost.** After such a removal, snapshots wait for the faster of the two slow disks. Neither is replaced while they share a group.
