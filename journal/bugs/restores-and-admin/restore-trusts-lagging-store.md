# A restore took a store that lagged for proof of the newest snapshot

**Found by** a model's review of [the earlier fix](restore-frees-only-copy.md).

**How it showed.** In a test of the manager. One store of a group lacked the newest snapshot, and the other two had lost it. The restore started, the servers
freed their shards, and `before-restore-of-ID` was on no store.

**Cause.** A store counts as whole while it trails the quorum by up to 500 ms, and its status is older still. The restore read "whole" as "has the newest snapshot".
A status from before the target was pinned confirmed the target in the same way.

**Fix.** A store reports the groups in which it lags. A status confirms a snapshot only if it is of the current placement and of the newest snapshot.
A busy world completes snapshots faster than statuses arrive, so the leader completes none while the restore waits for that.
The pause starts only once every group has a whole store, because otherwise a later snapshot may be the remedy. It ends with a refusal after 500 ms and a failure timeout.

| Option | Why not |
|---|---|
| Two whole stores of three must include one that has acknowledged | It is not exact after a restart or a change of the group. |
| The stores' reports of open snapshots | Large writes are acknowledged to the server, and are in no report. |

**Tests.** `a_store_that_lags_does_not_confirm_the_replaced_world`, `a_whole_replica_reports_that_it_lacks_the_newest_snapshot`.

**Cost.** One field in a store's status. A restore of a busy world starts up to one status period later.
