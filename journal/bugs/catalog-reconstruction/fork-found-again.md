# A store that returned after a recovery blocked the world again

**Found by** the simulator, which excused it, and shown on real processes by an independent model tester of clients' records.

| How it showed | Cause | Fix |
|---|---|---|
| The store that had proved a fork was down at the choice. Its return blocked the world with the same fork. | The choice opened the ends of only the branches that running stores showed. | The command refuses while that branch may be on a silent store, since its retained snapshots would be lost. With `--accept-data-loss` it also covers the branch in that store's last status. |
| A late store alone knew of recoveries that had saved nothing. The leader called its own catalog stale. | It compared generations of different histories. | Such a store follows no lower generation, so the leader starts a recovery by itself, with the usual proof. |

Lowering the store's generation instead would have needed a watermark that can go back, in every frame.

**Tests.** `a_choice_holds_although_the_store_that_proved_the_fork_was_down`, `a_late_store_that_alone_knows_of_recoveries_needs_no_operator`.
The disaster `lost-quorum` no longer runs the command for the second case.

**Cost.** The second case costs one rollback. The catalog's log has one more kind of entry.

**After a change of the leader** the fork was still found again, since only the leader's memory had that store's last status. The catalog now keeps the placement of
the store that proved the fork until the choice, as one more kind of operation. Opening the end of every history was rejected: it misses a branch whose history
the catalog lacks. The tests are `a_choice_holds_although_only_an_earlier_leader_saw_the_other_branch` and `…_the_other_branchs_history`.
