# An unpredicted handler stretches a tick gap

**Open.** Found in [the scheduler's measurements](scheduler.md).

A handler of 50 to 100 ms that starts late in a period gives a gap above 100 ms, unless earlier ones of its connection, object or type
were as slow. It cannot be interrupted, and its cost is unknown before it runs.

**Tried.** The only schedule that is safe for any handler starts all of them right after a tick. Two trials took every handler for one of 70 ms.
Both ended the gap in the test below. The latencies are those of 50 payments between two servers of an idle simulated cluster.

| Handlers that wait for a tick | Median latency | Longest | Other scheduling tests that fail, of 11 |
|---|---|---|---|
| Only those known to be slow (kept) | 1.7 ms | 2.6 ms | 0 |
| Those of actions | 23 ms | 45 ms | 1 |
| All queued ones | 72 ms | 95 ms | 8 |

Neither was kept. Each leaves those handlers a tenth of the time in which to start, and fails tests of the promise that slow handlers delay no other player. The first also leaves the gap for a slow message handler.

**Test.** `known_issue_an_unpredicted_handler_of_70_ms_keeps_tick_gaps_below_100_ms` is expected to fail.
