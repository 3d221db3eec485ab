# A prune deleted the copy of `before-restore-of-ID`

**Found by.** An independent model tester of the operator's tools.

**How it showed.** If the replaced snapshot had been pushed before the restore, which is usual at a five-minute interval, its copy
stayed unnamed and expired.

**Cause.** A restore names an existing snapshot, and a push never looked at older copies.

**Fix.** A push writes the name into the manifest of each copy that lacks it.

A restore of a running world now saves a new snapshot first, so only one of a blocked world names an older snapshot. Our first test
missed that, and passed without the fix.

**Test.** `a_copy_gets_the_name_that_a_restore_gives_its_snapshot`.

**Cost.** Each push reads the manifests of the named snapshots that the cluster retains.
