# A typo in the configuration made backups unrestorable

**Found by.** An independent model tester of backups, restores, repairs and patches.

**How it showed.** After `[snapshots]` was written for `[snapshot]` in a running cluster's `worldcut.toml`, push, prune and verify
exited with 0, and `backup restore` refused every new copy.

**Cause.** `backup push` was the one command that did not fall back to the last valid configuration, and `backup restore` failed
on an invalid one, which `--set` cannot repair.

**Fix.** A push copies the last valid version. For existing copies, a restore takes the newest earlier copy's valid configuration,
or removes the misspelled engine sections, or else creates the directory and names what to correct before `up`. Removing unknown
keys of the game until its validator passes was rejected: the world would silently run with default rules.

**Test.** `backup::configuration` in the command-line tests.

**Cost.** None.
