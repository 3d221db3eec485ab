# A store whose syncs fail intermittently is not replaced (open)

**Found by** an independent model tester of disk faults, as a lead.

**How it showed.** With 30% of its syncs failing, a store was not replaced within 90 s. In one run it rejoined a group every 8 to 10 s.

**Cause.** One successful frame of the same size ends `disk_error`, and the leader measures a store's outage from its last status without one.
It also avoids a store as a new member for only one failure timeout after an error. A failed frame is never acknowledged.

**Why it is open.** A report that outlasts successes was considered, and not built. `disk_error` also makes a store unusable for new groups and for recoveries,
so occasional errors on every disk would then block a cluster that runs today.

**Test.** `known_issue_a_disk_whose_writes_often_fail_is_reported_continuously` shows the store's part. The rejoining was not reproduced.
