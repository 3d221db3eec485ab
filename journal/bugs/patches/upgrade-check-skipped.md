# Three ways around the check before an engine's upgrade

**Found by** an independent model tester of the operator's tools.

**How it showed.** `up` started the nodes of a patch that could not read the world. The servers refused it, but the files were converted by then, and the old binary could not open them.

**Causes.** The [check](refused-upgrade-converts-files.md) accepted:

1. `--restore` of a snapshot that does not exist, since no shard of it failed.
2. `--restore` of a readable snapshot that had been restored before, which `up` then ignores.
3. A second `up` at the same time. It took the first one's lock for a running store, and so had nothing to check.

**Fix.** The snapshot of `--restore` counts only if a local store pins it, and no store's lineage has a finished restore of it. The leader uses the same function for that.
The first fix asked only for its layers, which another independent model tester passed with a recent snapshot that was not retained.
A locked store without a process fails the command.

**Tests.** `an_unknown_snapshot_or_a_second_up_skips_no_check` and `an_ignored_restore_skips_no_check`.

**Cost.** The second of two concurrent first starts with a new engine fails, and must be repeated.
