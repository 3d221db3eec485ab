# Trying a build on one machine, and reverting it, ended a quarantine

**Found by.** An independent model tester of the fixes to backups and patches.

**How it showed.** After `machine restart` of the leader's machine with another build, and again with the first, the quarantine was
gone, and the same action cost another rollback.

**Cause.** A shard that returns from the other build makes the first look new. The [hashes that guarded against
this](quarantine-after-rolling-patch.md) were only in the leader's memory. The test of a cold start had been changed to expect a
release under the fatal hash, which hid it.

**Fix.** The catalog keeps those hashes, and the log entry that quarantines a handler also writes them. They are an appended variant
of `Operation`, since a new field would make earlier catalogs unreadable. Only the reporting process's hash counts if the leader
knows it, so that a fault in the middle of a rolling patch does not mark the patch as fatal.

**Test.** `a_quarantine_outlasts_a_reverted_patch_and_a_change_of_leader`, `only_the_build_that_was_last_fatal_keeps_a_quarantine`,
and `a_quarantine_outlasts_a_cold_start_and_ends_with_a_new_build`, in which every server now reports a hash throughout.

**Cost.** One more variant in format 3 of the catalog.
