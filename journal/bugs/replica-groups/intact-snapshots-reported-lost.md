# `status` advised deleting snapshots that running stores held

**Found by** an independent model tester of the operator's tools.

**How it showed.** A rebuilding store's sources were down for 5 s. Long after their return `status` still called its missing snapshots lost.
`backup push` skipped snapshots by the same rule.

**Cause.** One store's report stood until it had copied the snapshot.

**Fix.** A snapshot is lost only if no silent source is running again, and no running store reports that it has it. The leader and `backup
push` share that function.

**Test.** `a_snapshot_is_reported_as_lost_only_if_no_running_store_may_have_it`.

**Cost.** None.
