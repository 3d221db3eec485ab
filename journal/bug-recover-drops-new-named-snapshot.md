# `manager recover` drops a snapshot that was created just before (open)

**Found by** an independent model tester of the recovery's fixes. `e7b341b` has it too.

**How it showed.** `snapshot create --name` exited with 0, every node was killed at once, and no current catalog survived. The recovery lost no durable action, but did not retain that snapshot.
It happened in three of three runs with syncs of 200 ms, two of three with 10 ms, and none without a delay.

**Cause.** The leader replies once the catalog has the snapshot. A recovery keeps only what the stores have pinned, and they sync the pin later.

**Not tried yet.** The reply could wait until two stores report that they have synced it.

**Test.** `known_issue_a_named_snapshot_outlives_every_catalog_from_its_reply_on`.
