# 250 servers on one host have tick gaps when a machine crashes

**Found by** [the measurement of what the fixes cost](../../decisions/cost-of-the-fixes.md#the-fifth-release).

**How it showed.** Four of nine runs of `local-250` had a gap of 102 to 190 ms. The first of each run came within a second of the crash, with at most 4 ms of CPU time and
67 to 102 ms in the run queue. Three runs of `e7b341b` had none.

**Tried.** The suspect was [the longer probing of a rollback's targets](shards-move-to-server-without-stores.md), which opens connections at that moment. A trial waited 100 ms again,
and probed no further servers. Each pair ran for 20 s after 10 s of warm-up, with the crash at 12 s. The trial ran second in the first three pairs, and first in the others.

| | 1 | 2 | 3 | 4 | 5 | 6 |
|---|---|---|---|---|---|---|
| Time for which the CPUs waited for the host, s | 33 | 18 | 1.3 | 5.5 | 2.0 | 4.6 |
| Longest gap, ms | 190 | 110 | 66 | 82 | 74 | 77 |
| In the trial | 78 | 86 | 70 | 113 | 70 | 89 |
| Resume, ms | 834 | 983 | 695 | 735 | 676 | 798 |
| In the trial | 935 | 878 | 721 | 973 | 614 | 729 |

The trial had such a gap too, and resumed no sooner, so it was not kept.

No run with under 5 s of waiting for the host had a gap, so the next guess was a busy host. That was wrong too: a later run had a gap of 153 ms
with 1.2 s of waiting. Samples every 100 ms showed the nodes taking at most about 23 of the 32 cores around the crash, as with `e7b341b`.

**Cause.** The tick thread waits in one core's run queue, and nothing ended that wait: [late ticks got real-time priority](../../decisions/real-machines.md) only with at most
two servers for each core. What holds that core was not traced. The leader is the likely one, since it is busy then, and its nice value of -15
gives it 69 times a server's weight. Whether `e7b341b` has these gaps less often is not established; [it had one too](../../decisions/cost-of-the-fixes.md#local-250).

**Fix.** A crowded host boosts too, but only a tick that is another 10 ms late. The usual budget of half the host
[starves the other nodes under overload](../../decisions/independent-check.md#the-timeout-under-saturation), so each server has a token bucket of 40 ms,
and all buckets together refill at 2% of the host's processor time.

`local-250` ran for 40 s after 6 s of warm-up, and lost machines 7, 9, 11, 13, 15 and 17, one every 6 s. The builds alternated.

| | 1 | 2 | 3 | 4 | 5 | 6 |
|---|---|---|---|---|---|---|
| `7300905`: longest gap, ms | 326 | 174 | 130 | 125 | 113 | 114 |
| Waiting for the host, s | 8.9 | 0.6 | 1.3 | 1.1 | 1.1 | 0.7 |
| Cores | 17.2 | 15.4 | 15.8 | 15.8 | 15.8 | 15.6 |
| With the fix: longest gap, ms | 72 | 71 | 72 | 72 | 71 | 71 |
| Waiting for the host, s | 1.1 | 9.3 | 0.8 | 1.2 | 0.8 | 1.1 |
| Cores | 16.1 | 16.9 | 16.1 | 16.1 | 16.1 | 16.1 |

**Test.** `a_late_tick_on_a_crowded_host_gets_a_boost_that_ends` and `servers_that_stay_late_take_one_burst_and_then_two_percent_of_a_crowded_host`.

**Cost.** About 0.3 of 16 cores in those runs. A crowded host without the permission for real-time priority keeps these gaps, and now logs that once.

`overload` suffers. On a quiet host its worst p99 to `durable` was 29, 10 and 5.7 s with the first version of the fix, against 5.4, 4.6 and 3.5 s, all without a rollback.
That version counted the cores at each late tick, which reads the control group's files; the count is now cached for 5 s. Whether that helps is unknown, because the host was busy then:
11.6 s, 6.8 s and no report in 160 s, against 7.4 s, 7.7 s and no report. In an earlier pair, with 345 and 583 s of waiting for the host, the first version had three needless rollbacks, and `7300905` gave no report.
