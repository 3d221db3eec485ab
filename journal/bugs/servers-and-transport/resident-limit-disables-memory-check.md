# `server.max_resident_bytes` turned off the memory check of moves and failovers

**Found by.** An independent model tester.

**How it showed.** Three servers had 40 MiB of items each, a limit of 48 MiB, and 30 MiB of available memory. A drain and a failover grew one of them from 67 to 157 MiB.
Without the limit, both waited for memory.

**Cause.** With any limit, the leader counted only 1 KiB for each object of a shard. That holds only if the target is full, and can evict as much as it receives.

**Fix.** A server reports how much of each shard it can evict, and how much it has evicted. The leader plans the growth of the target's rows: up to the limit, or up to
the rows that cannot be evicted if those are more. A new leader counts the stored sizes as evictable, because they may predate the limit.
Counting all live bytes, as without a limit, would have blocked the failovers of full servers on hosts that are sized for the limit.

A second tester broke that in three ways:

- One large pinned object in the sample made 89% of a shard count as pinned, for 8%, and blocked a failover that fitted. The estimate is now the lesser of one by bytes and one by count, so it errs toward no block.
- `status` forecast that a loss would fit, which the failover then refused. The forecast now adds the evictable rows that the survivors would load.
- **Open:** a new leader reads the stored sizes as evictable, so the loss of the leader's machine skips the check. Reading them as pinned would block the first start after a limit is set, so the catalog would have to store both parts.
  `known_issue_a_new_leader_checks_the_memory_for_rows_that_cannot_be_evicted` shows it.

**Tests.** `objects_of_uneven_size_do_not_inflate_the_pinned_rows`, `the_forecast_of_a_loss_counts_the_evictable_rows_that_the_survivors_would_load`, `a_failover_among_evicting_servers_needs_memory_for_the_growth_of_their_rows`, `only_the_cold_rows_of_an_unpinned_object_count_as_evictable`.

**Cost.** Two numbers for each shard in a load report. A server with a limit classifies each row that it writes, and one without takes a branch.

**Limits of the estimate.** The share of pinned objects comes from a sample of 64. Rows with unsaved changes count as evictable. The stored sizes omit evictable rows, so a leader
that has had no report of a shard underestimates it.
