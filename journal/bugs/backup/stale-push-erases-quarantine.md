# A push against an outdated catalog erased quarantines from the backup

**Found by** an independent model tester of the latest fixes.

**How it showed.** The managers returned to older disks of the same history. `backup push` exited with 1, but had removed a quarantine from the newest manifest, so the handler ran after `backup restore`.
In that state `snapshot list` exited with 0 and omitted a named snapshot.

**Cause.** The [guard against an outdated catalog](push-during-recovery-records-fork.md) applied only if its lineage lacked the newest copy. `snapshot list` checked only an empty list.

**Fix.** A push updates the quarantines of an existing manifest only while the world runs. `snapshot list` fails once the leader reports its catalog as stale.

**Test.** `an_outdated_catalog_erases_no_quarantine_and_lists_no_snapshots`.

**Cost.** While the world does not run, a push fails if it has nothing to copy and the quarantines have changed. `snapshot list` makes one more request.
