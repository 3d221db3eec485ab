# An unpredicted handler stretches a tick gap

**Open.** Found in [the scheduler's measurements](../../decisions/scheduler.md).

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

A third trial started queued work only within a window after each tick's start. In the simulator, with 25 start times for each handler:

| Window | Failed runs with a handler of 55, 70, 85 and 95 ms | Mean latency of a payment |
|---|---|---|
| None | 3, 10, 18, 23 | 1.6 ms |
| 30 ms | 0, 0, 8, 13 | 15 ms |
| 15 ms | 0, 0, 0, 5 | 27 ms |
| 4 ms | 0, 0, 0, 0 | 72 ms |

It was rejected: the only safe window makes every payment 44 times slower, and leaves queued work 8% of an idle server's time.

**Test.** `known_issue_an_unpredicted_handler_of_70_ms_keeps_tick_gaps_below_100_ms` is expected to fail.
