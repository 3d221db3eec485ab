# The dry run of a patch kept crashed servers from restarting

**Found by.** An independent model tester of backups, restores, repairs and patches.

**How it showed.** After a new game parameter was added and the new binary ran `snapshot check`, a crashed server of the old
binary exited at each restart.

**Cause.** Any command recorded the last valid configuration, although validity depends on the binary.

**Fix.** The directory also keeps the 16 versions before it, and a process takes the newest that its own validator accepts.
Exempting only `snapshot check` would have left the same fault with the new binary's `status`, and during a rolling patch in a
shared directory.

**Test.** `a_binary_skips_a_configuration_that_only_another_binary_has_accepted`.

**Cost.** A new file, `run/earlier-configs.json`.
