# A copied cluster's take-over did not refuse the original

**Found by** an independent model tester of the operator's tools, in the fix of `bug-backup-clone.md`.

**How it showed.** A copy of a running cluster's files started and ran `backup push --take-over`. The original's next push still succeeded.

**Cause.** The copy had no retained snapshot of its own yet, so its push only replaced the disk ids in the original's newest manifest. Those are compared only for a
cluster that has begun another history, which the original had not.

**Fix.** A push with `--take-over` ends only when the newest copy is from the cluster's current history. The original's lineage lacks that history.

**Test.** `a_take_over_refuses_an_original_that_has_kept_running`.

**Cost.** Such a push may copy one more snapshot, and fails if the cluster cannot complete its first. `backup prune` acts on a location, so any host may still run it.
