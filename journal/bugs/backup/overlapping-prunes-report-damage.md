# One of two concurrent prunes reported damage in an intact backup

**Found by** an independent model tester's backup fuzzer, once. Another tester then repeated it with a paused prune.

**How it showed.** A prune exited with 1 and "snapshots/N.json in the backup is missing or damaged". Nothing was lost.

**Cause.** A prune checks the newest copy of its listing. Meanwhile a push added a newer one, and the other prune deleted the first, or its layers.

**Fix.** If the check fails and that copy is no longer listed, the prune checks the one that is now the newest. A take-over had the same race with the manifests that it displaces, and now skips a deleted one.

**Tests.** `a_prune_succeeds_although_another_deletes_the_newest_copy_that_it_listed`, `a_take_over_skips_a_manifest_that_a_prune_has_deleted`.

**Cost.** Such a prune scrubs again.
