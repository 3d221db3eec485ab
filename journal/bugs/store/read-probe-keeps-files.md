# A store with slow reads never removed its eight newest files

**Found by** an independent model tester of the core's fixes, before the read probe was released.

**How it showed.** With 60 ms for each read, a store still had 13 to 16 MiB against the others' 9, 75 s after its snapshots were deleted.

**Cause.** [The read probe](../replica-groups/unreadable-store-never-replaced.md) held the newest files, unused ones too. Once it took `T` / 4, the next probe
started as the last one ended, so the files were never free for removal.

**Fix.** A probe omits the files that nothing else refers to, and releases its files before it publishes its result.

**Test.** `a_read_probe_that_outlasts_its_period_keeps_no_unused_file`. The tester's script shows 9 MiB on each store.

**Cost.** None.
