# The dry run of a patch kept crashed servers from restarting

**Found by.** An independent model tester of backups, restores, repairs and patches.

**How it showed.** After a new game parameter was added and the new binary ran `snapshot check`, a crashed server of the old
binary exited at each restart.

**Cause.** Any command recorded the last valid configuration, although validity depends on the binary.

**Fix.** Each node records the configuration with which it starts, and its executable's hash. A binary that refuses the last valid
version takes the newest of its own records. The [first attempt](../patches/patch-revives-old-configuration.md) kept 16 earlier versions.
Exempting only `snapshot check` would have left the same fault with the new binary's `status`, and during a rolling patch in a
shared directory.

**Test.** `a_binary_skips_a_configuration_that_only_another_binary_has_accepted`.

**Cost.** A new file for each node, `run/NODE.config`.
