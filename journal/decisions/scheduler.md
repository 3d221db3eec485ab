# The tick thread is scheduled by time

All runs were on one 32-core virtual machine with a load average of 30 to 120 from other programs, so tails and tick gaps are noisy.

## The problem

Until `e145bcc`, a step was 128 requests, 512 messages or 64 timers. One player with 400,000 items pipelined 300 `inspect`s, the server was silent for
the failure timeout, and the world rolled back. In the simulator, so it did with 500 timers of 14 ms and no clock.

## Options

| Option | Verdict |
|---|---|
| One handler for each poll, timed by the next poll's `now` | Not built. It needs no clock, but each transfer would pay for a poll and a flush. |
| Read the clock after every 16 handlers | Not built. A backlog would delay a tick by 16 handlers. |
| **An injected clock, read after each handler** | Chosen. The simulator's clock is the sum of the costs that its handlers declare. |
| A fair queue for every message | Not built. It costs an allocation for each message, and the prefetching. |
| **A FIFO queue, and a fair queue for the objects and types that prove expensive** | Chosen. Messages have no order, so moving some is safe. |
| Flows for objects only | Not built. Each of 500 objects with one slow message looks new, so a bystander would wait for all of them. |

Requests always use a fair queue, by connection. One object's deferred timers share a flow, so they keep their order.

## Results

Three servers ran a game that spins for a given time. A bystander in the same zone sent one cheap action after another. Each row is one
run of a dev build at `1ba2f50`, and none had a rollback.

| Backlog | Bystander's median; p99, ms | Longest tick gap so far, ms |
|---|---|---|
| None | 1.7; 3.3 | 52 |
| 500 timers of 14 ms on one object | 10; 28 | 64 |
| The same on 500 objects | 10; 30 | 65 |
| A request of 14 ms to each of 500 objects | 11; 31 | 65 |
| 200 pipelined actions of 20 ms | 14; 40 | 66 |
| 40 of 80 ms | 2.5; 190 | **104** |

The last row misses the 100 ms. A handler of over 50 ms that starts just before a tick must, and nothing predicts the first one. The
player with 400,000 items caused no rollback in four runs of successive versions, whose longest gaps were 147, 92, 78 and 102 ms.

## The cost of a cheap handler

Three servers exchanged 300,000 transfers a second. The figures are their CPU time for each, in µs, from alternate runs of `quick` builds.

| Version | Count-bounded steps | That version |
|---|---|---|
| First | 2.14, 2.32, 2.38 | 2.43, 2.72, 2.95 |
| A flow is expensive by its load alone; types are decoded only while one is | 2.28, 2.19, 2.24, 2.25 | 2.38, 2.42, 2.30, 2.35 |
| And ticks and queued work in separate polls | 2.05, 2.19, 1.92 | 2.22, 2.31, 2.13 |

## Preemption looks like a slow handler

The clock is the monotonic one, because a thread's CPU time takes a system call, and misses a handler that blocks. The clock itself
was 1.3% of a server's samples. I attribute the rest of the first version's cost to preemptions, which kept some flow expensive all the time.

Latency suffered too. The table has the median time to a result in `small.toml` with `load.tick_cpu_ms=25`.

| Version | Count-bounded steps, ms | That version, ms |
|---|---|---|
| Queued work waits once a tick has lasted twice its own work | 5.4, 5.1, 9.7, 13.1, 6.0 | 9.8, 18.9, 11.3, 12.6, 9.9 |
| The driver reads its sockets between the two steps | 9.7, 13.1, 6.0 | 18.8, 7.6, 19.8 |
| Only the queued work's own time counts; estimates up to 10 ms never wait | 5.2, 5.3, 6.7 | 10.6, 4.7, 7.7 |

The second row was my first guess, and showed no gain. The last is within the noise, but a quiet machine has yet to confirm it.

## Real-time priority for late ticks

A tick that is 10 ms late in starting, or still running 10 ms before the next is due, gets the real-time
class `SCHED_RR` until it has caught up. It leaves that class for 1 ms in every 3, so that the kernel's network threads on its core can run.
While its gap is expected to exceed 85 ms and is still below 100, it does so for [1 ms in every 9](slow-ticks.md).
Servers take at most half of a host's processor time that way.

| Condition | Detail |
|---|---|
| Permission | An `RLIMIT_RTPRIO` of 2, as in `deploy/systemd`, or `CAP_SYS_NICE`. In Docker that is `--ulimit rtprio=2`. A kernel with real-time group scheduling also needs a real-time budget for the control group. |
| Without it | The server logs `late ticks get no real-time priority` once, and runs in the normal class. Give it 4 cores: with 2 and a busy game, ticks fall behind. |
| More than two servers for each core | A tick must be another 10 ms late. Each server can take 40 ms at once, and beyond that all of them 2% of the host's processor time. A later cut of the affinity or the CPU quota counts too. |
| Off | With `server.boost_late_ticks = false`. |

A server logs each tick gap above 100 ms [with its cause](../../docs/runbook.md#worldcutslowticks).

## The ticks of an object that migrates

| The object's new zone is | Effect |
|---|---|
| Behind the old one | Tick handlers and systems ignore the object until the zone has caught up. `run_handler` fails with `not_found`. |
| Ahead | The tick handler first runs for each tick in between, which `cx.get_tick()` returns, unless there are over 200 or a system runs a handler on the object. |
