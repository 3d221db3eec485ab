# A store that stayed over 500 ms behind was not replaced

**Found by** an independent model tester of replica placement, together with [the removal that it hung](slower-disk-hangs-removal.md).

**How it showed.** In a busy world on five machines, each sync of one store took 700 ms more. `status` said that a replica was missing.
`machine restart` of that machine exited with 1 after 120 s: "store-1 lacks data of replica group 0". With simulated stores,
no group moved to a store that had returned. Nothing was lost, and the other two stores of each group completed the snapshots.

**Cause.** Beyond `MAX_REPLICA_LAG` the store was whole in no group. It reported no disk error, since its writes took under `T`. The leader replaced a store
only for an error or silence, and both balancing and `machine restart` wait until every member is whole.

**Fix.** A store reports whether its last log write took over `MAX_REPLICA_LAG`. After 15 `T` of that, the leader moves its replicas, one at a time
and through a fourth member. It does so only if the group's other stores and the successor have fast disks, and the group loses no rack.
The store no longer holds up balancing. For ten minutes it gets a replica only where no other store can.

Two other changes were rejected:

- Replace a store that has not been whole for 5 `T`. A store that is being rebuilt reports the same, and so does the slowest store of each group when all
  disks are overloaded. Each replacement would add a copy of the group to that load.
- Let `machine restart` ignore the store. A restart of another member would then leave one current replica.

**Tests.** `a_store_that_keeps_lagging_is_replaced`, `groups_are_balanced_while_a_store_keeps_lagging`, `no_replica_moves_if_a_disk_is_slow_briefly_or_no_faster_store_is_free`,
`a_store_reports_a_slow_disk_until_a_write_is_fast_also_in_an_idle_world`. On real processes the warning ended after 53 s, and the restart succeeded (one run).

**Cost.** One field in a store's status. A slow store writes empty frames in an idle world, to notice its recovery.

**Limits.** Without such a successor, as on three machines, the store stays and `machine restart` waits, as for a failing disk. One fast write, or a new leader, restarts the 15 `T`.
