# The simulator demanded snapshots that its own disaster had destroyed

**Found by** the simulator, in 3 of 5,000 seeds with `--disasters lost-quorum,stale-cold-start,restore-tree`: 43102048, 43103208 and 43104643.
Seeds 482 and 8500617, which had failed earlier, already passed before this change, so their cause is not confirmed.

**How it showed.** "No store has shard 2 of snapshot …", after an operator had chosen the late store's branch.

**Cause.** `stale-cold-start` gives all stores but one old disks. That store had all of its branch's last snapshot, but not of an earlier pinned one. The
recovery keeps such a pin on purpose, since the other disks may return. The check read every pin.

**Fix.** At the moment of the replacement, the checker notes the abandoned branch's pins of which no disk has some shard. It skips exactly those, and never a
pin that the old disks' branch knows, or a generation's base.

**A follow-up.** An independent model tester of the core found by reading that this excused too much. Now:

| It excused | It checks |
|---|---|
| A pin that the stores had lost before the replacement | Every pin is whole just before it. |
| Every shard of such a pin | The shards that remain must reach every replica. |
| The pin for the rest of the run | The excuse ends when the pin is released. |
| Restores, which never chose such a pin | They may choose it, and no generation may start from it. |

**Tests.** The three seeds, and `a_pin_that_was_lost_before_a_start_from_old_disks_is_not_excused`.

**Cost.** None in the product.
