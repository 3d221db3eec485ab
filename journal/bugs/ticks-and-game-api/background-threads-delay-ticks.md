# Background threads took the cores of tick threads

**Found by** the model that measured [full snapshots](../../decisions/full-snapshots.md), on hosts with 2 cores for each server and no real-time priority.

**How it showed.** Gaps of up to 193 ms on virtual machines. On one machine, this command sometimes had a gap above 100 ms after the loss of a machine during a full snapshot:

    taskset -c 0-15 worldcut bench workloads/slice-full-save.toml --set server.boost_late_ticks=false

**Cause.** Each of the 8 servers sized its background pool for the whole host. A sampler of the threads' states showed about 30 of them runnable on 16 cores,
and two tick threads queued on one core. Most of those samples were from the world's creation, so the evidence for the cause is the result below.

**Fix.** A server's pool is its share of the host's cores less one, from 1 to 8 threads.

| Build | Longest gap in each run, ms | Steal time in each run, core-seconds | Valid |
|---|---|---|---|
| Before | 110, 88, 87, 94, 82 | 57, and then about 1 | 4 of 5 |
| After | 61, 70, 54, 59, 58 | 10, 54, 10, 107, 37 | 5 of 5 |

Each row ran on an otherwise idle virtual machine of its own, with 32 cores and the profile `quick`. The runs did not alternate, and other fixes lie between the two builds.

Six later runs with each simulated host [confined to its own 2 or 4 cores](../../../docs/performance-cluster.md#tick-gaps-on-2-cores) had longest gaps of 54 to 73 ms.
They did not reproduce the gaps of 125 separate machines. No run with 2 cores had real-time priority, which is off for eight servers of one address on two cores.

**Test.** `the_background_threads_of_a_host_leave_a_core_for_each_tick_thread` checks the pool's size. Only the benchmark judges gaps.

**Cost.** With 2 cores for each server, a full snapshot, a handoff's preload and the world's creation each have one thread.
Play resumed 2.0 to 2.1 s after the loss in four runs, and 3.3 s in the first.
