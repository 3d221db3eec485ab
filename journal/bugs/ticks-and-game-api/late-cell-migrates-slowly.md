# Splits did not relieve a cell whose ticks were late (partly open)

**Found by** a model developer, on a running cluster.

**How it showed.** A continent's overloaded cell kept most of a crowd for a minute.

**Cause.** A shard migrates 32 misplaced objects in each tick that it runs, so an overloaded one lost them more slowly than they arrived.

**Fix.** A tick also migrates for those that its shard has skipped, up to 16 in all. Zones' cells share that code. In a `TestWorld` with two ticks a second, and 400 new members
in each second, the first cell ends with 3% of them, against 25% before. Without skipped ticks it has 64%. The fix has not run on a cluster.

**What stays open.** A server skips only the ticks that another has run. If every server is late, world time itself is slow, and so are the announcement and the pace of a split.

**Tests.** `a_tick_also_migrates_for_those_that_its_shard_has_skipped`, `splits_relieve_a_cell_that_skips_ticks`, and `known_issue_splits_relieve_a_cell_whose_ticks_are_late`.

**Cost.** Up to 512 migrations, or 4 MiB, in one step of a tick that is already 16 periods late. The target gets them at once too.
