# A patch ran the world with a configuration that had been replaced long ago

**Found by.** An independent model tester of the fixes to backups and patches.

**How it showed.** A patch removed a game parameter, and its key stayed in `worldcut.toml`. `machine restart` warned and exited with
0, and purchases then durably cost a price from before that key existed.

**Cause.** The first [fix for dry runs](../commands/dry-run-valid-config.md) took the newest of 17 recorded versions that the binary
accepted, and so passed over the one with which the world was running.

**Fix.** That history is gone. Each node records its configuration and its executable's hash when it starts, and a binary falls back
only to the records that it wrote itself. A new binary has none, so it refuses the key. One record for each executable was rejected:
it never expires, so a return to an old binary would revive that binary's last configuration.

**Test.** `a_binary_that_refuses_the_current_configuration_revives_no_earlier_one` and
`the_records_of_other_executables_and_of_removed_nodes_are_ignored`.

**Cost.** A node syncs one small file when it starts with another binary or configuration.
