# The CPU time of servers and of the leader

## Problem

`local-250` took 16 cores, of which servers took 9, where the target is 11.5. `local-1000` had 947 ms after its crash, for no known reason. In the simulator,
the leader of 4,000 servers took over half a core.

Unless stated, figures are from a quiet 32-core machine and thin LTO, with the commits of this entry on top of `ddaf9091`.

## Where a server's time goes

Shares of the samples of `perf record -e cpu-clock --call-graph dwarf`, one run each. Sampling inflates the share of sleeping.

| Percent | 32 servers with the load of `local-250`, on a busy machine | `local-1000` | `customer-slice` without its game logic, on a busy machine |
|---|---|---|---|
| Tick tasks, mostly the benchmark's transfers and views | 14 | 17 | 23 |
| Actions, and their calls and replies | 25 | 11 | 13 |
| The scheduler, and credits | 13 | 11 | 8 |
| Sleeping and waking | 15 | 17 | 3 |
| Reading and decoding frames | 7 | 6 | 5 |
| Encoding parts | 3 | 3 | 7 |
| Encoding frames, and writing to the stores' sockets | 5 | 7 | 7 |
| Other threads | 1 | 8 | 9 |

In `local-250` itself no function of the engine has over 5%. The allocator has 5%, spread over dozens of callers.

**Roofline.** With warm caches a transfer takes about 1 µs and an action about 16, so the work of `local-250` is 3.3 cores. Most of the other 5.7 is the price of
250 processes that each wake over 100 times a second with cold caches. Only fewer wake-ups remove that, and each one that goes adds latency ([speed.md](speed.md#spending-the-slack)).

## Changes

Each gain alone is its share of the profile before the change, and so an upper bound.

| Change | Share, and where |
|---|---|
| The thread that watches for a standby's retirement parses `topology.json` only when the file has changed | 5% in `local-1000` |
| The booster counts the host's cores every 500 ms, and not for each boost | 3% in `customer-slice`, while ticks are late |
| A short action is parsed from its text, without a JSON tree | 3% with 32 servers |
| Uploads are scanned only after an input or at a deadline | 1 to 2% |
| A tick reads its page faults with `getrusage`, and not from `/proc` | 1% |
| Request queues are reused | Under 1% |

**Together they show no gain in `local-250`.** With 600,000 objects, for 8 s, alternately:

| | Servers' cores | All roles | Main number, ms |
|---|---|---|---|
| Without them; the first run had steal time | 9.74 / 9.51 / 8.87 | 18.6 / 16.3 / 15.2 | 175 / 155 / 152 |
| With them | 9.27 / 8.98 / 9.41 | 16.1 / 15.5 / 16.3 | 155 / 153 / 155 |

The servers of `local-1000` took 12.5 cores, where two earlier runs on other machines had 14.0 and 13.5. `customer-slice`, its indivisible variant and 50,000 payments a second ran
once, side by side. The engine took 2.4 cores on the first, of which servers had 0.9 and managers 0.2. The indivisible variant had 1.34 times its p99, 48.7 ms for 36.4.
A payment took 30 µs without the gateway, and 18 of those in servers. `local-250-double` saturated the machine in both of two runs, with 3.3 and 4.1 s.

## The leader

Its profile at 4,000 servers was searches of `BTreeMap`s by node, for each status and in scans of all nodes every 20 and 50 ms. The three busiest maps are now arrays,
node ids compare in one step, and the periods of the scans grow with the cluster. These were not measured apart.

`worldcut-sim scale --servers 4000 --shards-per-server 1 --messages-per-s 100 --cpu-factor 0.6 --duration-ms 1200` ran once for both builds at the same time, on a busy machine:

| | Leader's cores | Its longest step, ms | Median round, ms |
|---|---|---|---|
| Before | 0.83 | 28 | 82 |
| After, with unrelated changes to the routers | 0.57 | 15 | 67 |

An earlier run of the old code on another day gave 0.60, so the figure depends on the machine's load.

I then took the rest for the cost of messages, which was wrong. The leader takes about 1% of the simulator's CPU time, so a scratch build ran its steps on a thread of their own, for `perf record -t`.
Of that thread's work, polls and reconciliations were 36%, handling statuses 30%, and tags and decoding 26%. Each poll scanned every member for an evacuation and every gateway for clients, and each
status still searched five B-trees. The same command, with the builds of each column side by side, at a load of 120 to 280:

| Leader's cores | First | Second | Third |
|---|---|---|---|
| Before | 0.64 | 0.60 | 0.67 |
| Polls scan no members, and look up only gateways with clients | | 0.54 | 0.64 |
| Also, statuses, owners and membership are indexed by node | 0.50 | 0.49 | 0.54 |

So the first change gains 0.03 to 0.06 cores, and the second 0.05 to 0.10. Neither changes a decision. Only one run of three is under the target of 0.5. On a half-idle machine the old code had 0.54, and the new code's runs there
exceeded a timeout of 150 s.

The model charges 0.13 cores for 130,000 messages a second, whatever the code does. Adding up statuses in the routers would remove that, and was not built: the leader would no longer hear from each node itself, on which failure detection and the tags rely.

## `local-1000` after its crash

A whole run of `2becd8e6` had 413 to 545 ms before the crash, and 9.2 s in the window after the rollback's. It left five cores idle, and requests for the status added some load. From 8 to 14 s
after the crash the stores took 7.9 cores for their usual 4. The machine saturated, and the leader gave up its role.

| Guess | Test | Result |
|---|---|---|
| Repair sends many placements to 1,250 nodes | The leader's log | Wrong: there were two. |
| The crash alone causes it | The crash at 20 s and not at 60 | Wrong: stores stayed under 4.3 cores, and the main number was 525 ms. |
| Bursts of compaction | Eight such stores, sampled every 3 s on a busy machine | Their load, scaled to 125, was 2.6 cores at first and 3 to 5 once logs closed. It was over 7 twice after the crash, at least partly for repair. |

So the peak most likely needs both: the deltas reach the size of the bases after about 110 s, and a rollback makes every store compact within 10 s. The bulk budget cannot slow that, because its minimum of
4 MiB/s is for each store, and so 500 MiB/s on that host. Stores that share a host now spread that compaction over 250 ms for each of them, up to `store.segment_age_ms`.

One whole run then had 372 to 391 ms before the crash, and 509 and 427 after the rollback's window. One run does not prove the cause, and it had the other changes too. The target of 300 ms is missed even before
the crash: the p99 of a result is 175 ms, because a server reads its messages about once in a tick, and the interval is 150.

## Why `local-1000` misses 300 ms

An action waits for three things. In the quietest run below, its result took 89 ms (176 at p99), because each of up to three servers reads once in a tick. The next cut came after up to 150 ms. The round then
took 117: 38 to cut, 35 to seal, 42 to write and 3 to commit. A round is a burst in which 1,125 processes wake at once, so its length is its CPU time divided by the free cores.

I expected the cap of the interval, or the routers' step of 4.7 ms, to be the cause. A scratch build varied them. Each row is one run of 10 s after 12 s of warm-up, without the crash, in this order:

| Interval, ms | Routers' step, ms | Servers read every, ms | Steal time, cores | Nodes' cores | Round, ms | Result p99, ms | Main number, ms |
|---|---|---|---|---|---|---|---|
| 150 | 4.7 | 50 | 0.15 | 21.9 | 223 | 213 | 439 |
| 150 | 1.2 | 50 | 2.2 | 22.4 | 208 | 259 | 788 |
| 100 | 1.2 | 50 | 1.9 | 25.0 | 237 | 2,705 | 5,423, invalid |
| 150 | 1.0 | 25 | 0.13 | 24.5 | 221 | 1,137 | 2,689, invalid |
| 100 | 4.7 | 50 | 0.02 | 21.6 | 132 | 191 | 370 |
| 150 | 4.7 | 50 | 0.02 | 19.5 | 117 | 176 | 376 |

A round's figure is the sum of the trace's mean steps, which include the world's creation. Steal time is from 5 s of each run.

- An interval of 100 ms costs two cores and gains 6 ms: rounds and results lose what the wait for a cut gains.
- Reading twice in a tick, with a shorter step, saturates the host. The rows that vary only the step had steal time, and show nothing.
- So no constant was changed. The target needs a lower CPU time for each wake-up and each round, or fewer processes.

One whole run of the defaults, with 0.3 to 2.3 cores of steal time, was **invalid**. Five windows before the crash had 386 to 442 ms, and one 1,294. From the crash on they had 10,248, 3,228 and 3,555, and the longest tick gap was 999 ms.
Only 2 to 5 cores were idle then. So the 509 ms above does not hold when the host withholds two cores. I did not separate that from later changes of the stores.

## The ninth release

A quarter of `local-250`, with its read period and a similar interval, was profiled on a busy machine. Its servers woke 133 times a second, and no function of the engine had over 5%.

| Change | Its upper bound, from that profile |
|---|---|
| The booster waits on a `timerfd` that the tick thread moves, and so wakes only for a late tick | 2.2% of the servers' samples |
| The driver creates a timer for each deadline, since tokio still wakes at the earlier time after a reset to a later one | Not measured alone |

Two quiet machines alternated `051e3d73` with builds that have both, and all other changes of the release so far. `local-250` had 600,000 objects and no crash, for 12 or 15 s.
`customer-slice` had objects of 8 kB, for 17 s with its crash.

| | `051e3d73` | With the changes |
|---|---|---|
| `local-250` on the first machine: cores | 17.7* / 16.5 / 16.2 | 15.5 / 15.7 / 16.9* |
| On the second | 14.7 / 15.9 / 16.0 | 17.1* / 15.5 / 14.9 |
| Its main number there, ms | 152 / 154 / 155 | 163* / 153 / 152 |
| `customer-slice` on the second: main number, ms | 33 / 36 / 32 | 32 / 32 / 32 |
| Longest tick gap, ms | 58 / 54 / 61 | 52 / 61 / 73 |
| Resume, ms | 128 / 183 / 168 | 106 / 123 / 191 |
| Cores | 6.2 / 6.5 / 6.3 | 6.4 / 6.3 / 6.4 |

\* The run in which that machine's processors waited longest for their host, among those of its build. The first one was invalid.

The median of `local-250` fell from 16.1 to 15.6 cores, **but the ranges overlap.** In such short runs the stores take 1.3 cores, for 2.0 in longer ones, so they do not show that a whole run meets 15.8.

What remains is spread thinly. The servers spend 57% in handlers and their scheduling, a quarter of that in the benchmark's own simulation, and 12% in sleeping and waking. Nearly half of the gateways' time is `sendto` to clients.
By my estimates a `timerfd` for the driver, and no yield after a write to a ring, would each gain under 0.1 cores, so neither was built.

Whole runs of `056b121e` then alternated with `051e3d73` on a quiet machine, `local-250` as in the manual. All twelve were valid. The first run of the new build waited 25 s for the host's cores, and no other over 5.

| | `051e3d73` | `056b121e` |
|---|---|---|
| `local-250`: cores, for a target of 15.8 | 16.4 / 16.4 / 17.1 | **18.2 / 16.6 / 17.2** |
| Its main number, ms | 154 / 155 / 156 | 168 / 158 / 158 |
| `customer-slice`: main number, ms | 31 / 36 / 31 | 32 / 47 / 31 |
| Its longest tick gap, ms | 55 / 63 / 60 | 58 / 73 / 71 |
| Its cores | 7.05 / 7.03 / 6.90 | 7.14 / 7.17 / 6.89 |

So the gain of the short runs is not confirmed, and the target is missed. `local-250` is 2 to 3 ms slower, and the longer gaps of `customer-slice` are not traced.

## Not built

| Option | Why not |
|---|---|
| Reading often only before each cut | It would lower the main number and the wake-ups, by delaying most provisional results. |
| A network thread for indivisible game logic | On one host the ratio is near its target. On many, the seal waits for hosts that lack CPU time, and a further thread gets none either. |
| A minimum bulk rate that a host's stores share | A plan of 8 MiB starts without waiting for tokens, so the first plans would still coincide. |
