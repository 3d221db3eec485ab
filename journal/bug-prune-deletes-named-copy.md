# A prune deleted a copy that had been named during its scrub

**Found by.** An independent model tester of the fixes to backups and patches, as a lead from reading the code.

**How it showed.** In a unit test, a copy that was named after the prune's listing was deleted.

**Cause.** A prune chose what to delete before its scrub, which now [reads the whole newest copy](bug-backup-partial-scrub.md).
Meanwhile a push [can name a copy](bug-backup-late-name.md).

**Fix.** After the scrub the prune lists the copies again, and deletes only those that both listings select. A name that arrives
between the second listing and the deletion is still lost with its copy. The backup then has what it would have had if the prune had
finished before that push started.

**Test.** `a_copy_that_is_named_during_the_scrub_is_kept`.

**Cost.** A prune that deletes a snapshot reads every manifest twice.
