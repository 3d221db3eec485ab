# `manager recover` asked for a store that had just been removed

**Found by** the simulator, in seeds 32001449, 43103464 and 43104823 with `--disasters lost-quorum,stale-cold-start,restore-tree`. It was not shown on real processes.

**How it showed.** The managers and one store were lost 100 ms after a machine's removal had finished. The command refused, and named that store and the removed one. Nothing was lost.

**Cause.** A removal finishes when the catalog has its last placement. The running stores still had the one before, so the proof counted the removed store as silent.

**Fix.** The proof leaves out a store that is in no replica group, and that the cluster directory lacks although it lists a later one. A directory gets only
committed topologies, and indexes only grow. The recovery then finishes that machine's removal; without that, seed 43104823 ended with the machine listed as down.

**Test.** `a_recovery_needs_no_store_whose_removal_has_finished`.

**Cost.** None.

**The highest-numbered machine.** A directory without it may as well be older than its addition, and then that store may have the newest snapshot. So the stores'
[record](recover-forgets-drains.md) lists the stores whose removal has begun, which never join a group again, and the proof leaves out those too. The tests are
`a_recovery_needs_no_store_of_the_last_machine_after_its_removal` and `a_recovery_needs_no_store_of_the_last_machine_if_no_store_knows_that_it_has_left`.
