# Open: a store that stays over 500 ms behind is not replaced

**Found by** an independent model tester of replica placement, together with [the removal that it hung](bug-slower-disk-hangs-removal.md).

**How it shows.** In a busy world on five machines, each sync of one store takes 700 ms more. `status` says that a replica is missing, without naming the store.
`machine restart` of that machine exits with 1 after 120 s: "nothing was restarted", "store-1 lacks data of replica group 0". With simulated stores,
no group moves to a store that has returned. Nothing is lost, and the other two stores of each group complete the snapshots.

**Cause.** Beyond `MAX_REPLICA_LAG` the store is whole in no group. It reports no disk error, since its syncs take under `T`. The leader replaces a store
only for an error or silence, and both balancing and `machine restart` wait until every member is whole.

**Not fixed.** I considered two changes, and built neither:

- Replace a store that has not been whole for 5 `T`. A store that is being rebuilt reports the same, and so does the slowest store of each group when all
  disks are overloaded. Each replacement would add a copy of the group to that load. The leader needs a comparison of the disks that it does not have.
- Let `machine restart` and balancing ignore the store. A restart of another member would then leave one current replica.

`machine remove` of another machine does not wait for such a store.

**Tests.** `known_issue_a_store_that_keeps_lagging_is_replaced`, `known_issue_groups_are_balanced_while_a_store_keeps_lagging`.
