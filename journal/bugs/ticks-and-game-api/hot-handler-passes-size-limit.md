# A hot handler grew a nonresident object beyond its size limit (partly open)

**Found by** a model's review of the code, and shown on real processes by an independent model tester.

**How it showed.** An object had 15 MiB of evicted rows. Four writes of 512 KiB by a hot handler all succeeded, and the object could then neither grow nor migrate.

**Cause.** The limit counted only the rows in memory.

**Fix.** It now adds the size that the eviction has recorded. Only a step that has run a hot handler looks that up.

**What stays open.** A lazy load skips the blocks of cold rows, so their size is unknown until they have loaded once. Growth beyond 64 KiB of hot rows now requests them, which ends
the window within a miss's time, also on a full server that streams nothing. Three exact answers were rejected:

- Refusing the growth with `not_resident` breaks the promise of `run_hot_handler`, and fails handlers on objects that are far below the limit.
- A miss for any growth would make a system that mints for random objects load the whole world.
- A size in the hot rows changes the stored format, and makes every write of a cold row write a hot one.

Without such a size no fix exists. Two objects can have the same hot rows, with 1 KiB of cold rows in one and 16 MiB in the other. A system's hot handler must run on both at once,
and the same write must succeed on the first and fail on the second.

A size row only in objects above 1 MiB was designed later, and not built. It would spare ordinary objects the write, and cost each commit two comparisons. But it is a new stored row,
it is outdated by a patch that makes a component visible, and a wrong one would fail valid handlers. Objects that no handler has written since their creation or the upgrade would still lack it.

**Tests.** `the_evicted_rows_of_an_object_count_towards_its_size_limit`, `only_large_growth_fetches_cold_rows_of_unknown_size`, and
`known_issue_cold_rows_that_have_never_loaded_count_towards_the_size_limit`.

**Cost.** One lookup for each hot handler.
