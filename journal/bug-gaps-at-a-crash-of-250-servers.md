# 250 servers on one host have tick gaps when a machine crashes (open)

**Found by** [the measurement of what the fixes cost](cost-of-the-fixes.md#the-fifth-release).

**How it showed.** Four of nine runs of `local-250` had a gap of 102 to 190 ms. The first of each run came within a second of the crash, with at most 4 ms of CPU time and
67 to 102 ms in the run queue. Three runs of `e7b341b` had none.

**Tried.** The suspect was [the longer probing of a rollback's targets](bug-shards-move-to-server-without-stores.md), which opens connections at that moment. A trial waited 100 ms again,
and probed no further servers. Each pair ran for 20 s after 10 s of warm-up, with the crash at 12 s. The trial ran second in the first three pairs, and first in the others.

| | 1 | 2 | 3 | 4 | 5 | 6 |
|---|---|---|---|---|---|---|
| Time for which the CPUs waited for the host, s | 33 | 18 | 1.3 | 5.5 | 2.0 | 4.6 |
| Longest gap, ms | 190 | 110 | 66 | 82 | 74 | 77 |
| In the trial | 78 | 86 | 70 | 113 | 70 | 89 |
| Resume, ms | 834 | 983 | 695 | 735 | 676 | 798 |
| In the trial | 935 | 878 | 721 | 973 | 614 | 729 |

The trial had such a gap too, and resumed no sooner, so it was not kept.

**Cause.** Not found. No run with under 5 s of waiting for the host had a gap, and the runs of `e7b341b` were all such runs. So these data cannot tell a regression from a busy host.

**Test.** None, since it needs 32 cores under real load.
