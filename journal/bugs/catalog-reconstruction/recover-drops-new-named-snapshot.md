# `manager recover` dropped a snapshot that was created just before

**Found by** an independent model tester of the recovery's fixes. `e7b341b` has it too.

**How it showed.** `snapshot create --name` exited with 0, every node was killed at once, and no current catalog survived. The recovery lost no durable action, but did not retain that snapshot.
It happened in three of three runs with syncs of 200 ms, two of three with 10 ms, and none without a delay.

**Cause.** The leader replied once the catalog had the snapshot. A recovery keeps only what the stores have pinned, and they sync the pin later.

**Fix.** A store's status has its highest synced pin and the version of its synced record, which has the names. The reply waits until two stores report both,
since a recovery reads all stores but one. The reply to a restore waits likewise, for the hold on the world that it replaced.
Replying as soon as no further store works was rejected: stores that die just before the leader would cause the same loss.

**Tests.** `a_named_snapshot_outlives_every_catalog_from_its_reply_on`, `a_retained_snapshot_is_confirmed_only_if_two_stores_have_synced_its_pin_and_its_record`.
`a_named_snapshot_is_created_beside_a_failed_store` shows that one dead, failing or hung store holds up nothing.

**Cost.** Protocol 10. The command takes one more replacement of a file on the second fastest store. If two stores have not synced after 60 s, it fails with an error that names the snapshot.
A store rewrites `recovery` once after each start.
