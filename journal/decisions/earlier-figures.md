# Figures of earlier versions

The manual once mixed the figures of six commits. It now has [one set](../../docs/performance.md). These are the measurements that were not repeated, and those that
other entries analyze. Unless stated, they are from `954ff9f` in the `quick` profile, on a quiet virtual machine with 32 cores. Bold figures miss their targets.

## Workloads at 954ff9f

Each workload ran once, and whole unless its row gives a duration. Times are in milliseconds.

| Workload | Valid | Main number (target) | Window with a rollback | Median to the result | Resume | Longest tick gap | Cores |
|---|---|---|---|---|---|---|---|
| `slice` | yes | 33 (250) | 475; 2,080† | 3.9 | 559; 2,158† | 54 | 5.6 |
| `slice-full-save` | yes | 40 | 1,955† | 3.9 | 2,044† | 55 | 5.7 |
| `slice`, [every object rewritten in 60 s](#rewriting-every-object) | yes | 65 (2,000) | | 4.7 | | 53 | 9.3 |
| `living-slice` | yes | 39 | 163 | 6.2 | 235 | 76 | 7.1 |
| `hotspot` | yes | 57 (500) | | 8.1 | | 58 | 10.5 |
| `peak-64` | yes | 608 (750) | 2,144† | 9.6 | 2,274† | 66 | 10.8 |
| `local-250` | yes | 178 (250) | 639 | 29 | 886 | 93 | 16.7 |
| `local-250` with 10 views/s, 20 s‡ | yes | **306** (250) | | 48 | | 80 | 20.5 |
| `local-250-double`, 10 s‡§ | **no** | **3,328** (250) | | 222 | | 267 | 22.2 |

† After a silent machine loss, which takes the failure timeout to detect. The others follow a crash.
‡ With 600,000 objects, and without the crash.
§ From [a later build](server-cost.md).

- `local-250-double` saturates the machine. After 16 s of warm-up it reached 83% of the simulation's messages, where 98% is valid.
- `peak-64` had 44 to 55 ms outside its rollback, except in the first window of a machine's 150 ms delay (538),
  the first of its 10% packet loss (608), and two after the start of the full snapshot (225 and 83).
- The rewrite wrote 650 MB/s to the one disk. Its three logs alone need 420 MB/s, and a slower disk misses the target.

## Rewriting every object

```sh
worldcut bench workloads/slice.toml --set warmup_s=3 --set duration_s=67 \
  --set 'event=[{at_s=3,kind="rewrite",target="all",fraction=1.0,over_s=60,size_factor=1.0}]'
```

The world has 16.7 GB. [The table above](#workloads-at-954ff9f) has the figures of a rewrite in 60 s.
Snapshots lag whenever deltas alone exceed the disk's rate, and then only one is open at a time. Below that rate, stores [slow their other work](../../docs/archive-format.md#the-bulk-budget)
while log syncs are late.

## Cost

| Measure | Figure | Target |
|---|---|---|
| Cores of `local-250` with 600,000 objects, against [18.1 to 18.5 at `0d98a56`](speed.md#the-gain-from-0d98a56-to-954ff9f) | **14.9 / 14.1 / 13.8** | Two thirds: 12.2 |
| Peak memory on `slice`; during the rewrite | **1.31** × live bytes; 1.21 | 1.3; bounded |
| The engine's cores on each server of `living-slice`, beside the game's 0.4 | 0.29, with one server down for 5 s. [Runs without the crash](columns.md#results), on a busy machine, had **0.30 to 0.32**. | 0.3 |
| CPU time of snapshots: `peer-slice` for 10 s at the default interval, against one of 15 s | **58 / 63 / 30%** more, or 0.4 to 0.6 cores, with steal time in the first and third pairs | 10% |
| Archive writes for each replica, compaction included and repair not | 2.1 × the changed bytes on `slice`; 1.4 on `local-250`; 0.8 during the rewrite | 3 |
| The same on `peer-slice` with a cut every 10 ms | 2.9 / **3.04** / 2.9 | 3, at the default interval |

These runs are too short for compaction to rewrite every base, so a long run writes more: 2.87 times in [an earlier version's soak](soak.md).

## The engine

These are from `3481ca5`, on a busy machine of the same size. [The journal](columns.md#results) has the method.
The costs for each tick come from `cargo bench -p worldcut-core --bench space`, which leaves out the encoding of snapshots.

| Measure | Figure | Target |
|---|---|---|
| A tick with 120,000 motionless objects; with none | 30 to 50 µs; 12 to 14 µs | No cost for each object |
| A step of one of 100,000 walking objects, ns | 200 / **263 / 262** | 200, with encoding |
| The same with a neighbor search, ns | **1,017 / 1,113** / 940 | 1,000 |
| Thousands of transfers/s for each core of all roles, before compaction, at 3.5 M/s | **893 / 928 / 966** | 1,000 |
| The same at 7 M/s | 1,313; **two more runs were invalid** | 1,000 |
| A player's traffic in a crowd of 64, with binary views: still; all walking | 46 B/s; 5.6 KB/s | 500 B/s; 6 KB/s |

## A live patch

The patch adds a component, upgrades 1.4 million rows of another, and creates a singleton. These are three runs of `51a98b2` in the `quick` profile, on a quiet 32-core machine.
In the third, the host withheld 150 s of CPU time, and a tick gap of 107 ms made the run invalid.

```sh
worldcut bench workloads/customer-slice.toml --set transport.mode=relay --set world.components_per_character=4 \
  --set 'event=[{at_s=2,kind="patch"}]' --set duration_s=80    # 42 and 46 in the later runs
```

| Measure | Runs | Target |
|---|---|---|
| Closed connections; lost actions | 0; 0 in each | 0 |
| `durable_pause_ms` | **510** / 232 / **553** | 500 |
| The longest time to `durable`, ms | 525 / 244 / 598 | |
| `patch prepare`, s | 22 / 26 / 41 | |
| Until every object is resident again, s | 20 / 18 / 25 | |
| Peak memory, for 20.9 GB of rows | 26.7 / 26.5 / 26.7 GB | |

## The transfer log

`customer-slice` ran for 20 s without its crash, on a `quick` build and a quiet 32-core machine, alternately with the log disabled in the same build. The game's logic takes 4.0 of the cores.

| | Without the log | With it | Target |
|---|---|---|---|
| Cores | 6.18 / 6.16 / 6.22 | 6.16 / 6.33 / 6.23 | 0.1 more |
| Those of the stores | 0.40 / 0.38 / 0.39 | 0.40 / 0.43 / 0.41 | |
| Median time to `durable`, in ms | 22.0 / 22.4 / 22.0 | 22.1 / 22.5 / 21.9 | |
| Main number, in ms | 32.8 / 36.4 / 34.4 | 34.6 / 35.4 / 32.9 | No loss |

## 64 hosts against the sixth release

`customer.toml` with 128 servers and their share of every rate, 512,000 objects of 2 kB and no event, for 40 s after 12 s of warm-up. The commits alternated on the
same hosts, of which the worst three lost 1.2 to 2.4 cores each to the hypervisor. Thirty-one load hosts ran the 20,480 players.

| | `732a84c0` | `7758c1f5` | Target |
|---|---|---|---|
| Main number, ms | **727 / 577 / 720** | 1,044 / 1,222 / 830 | 150 |
| Median to `durable`, ms | 262 / 246 / 201 | 316 / 331 / 368 | |
| Median to the result, ms | 35 / 36 / 32 | 33 / 31 / 34 | |
| Tick gaps above 100 ms | **191 / 187 / 117** | 105 / 97 / 124 | 0 |
| Cores of the median host, tunnel included | 2.44 / 2.50 / 2.42 | 2.35 / 2.37 / 2.31 | |

A host that loses two cores has no idle time left, and each round waits for it. No setting that was [tried](whole-world-runs.md) changed that.

## The customer's world at 5153c45f

All 330 s of `customer.toml`: 250 servers, 30 million objects of 17 kB, 40,000 players with 10 view updates/s each, 80,000 actions/s,
2 million cross-server messages/s, and 20 ms of sliced game logic a tick. All 27.7 million actions became durable. Eighty load hosts ran the players.
A tenth of the hosts lost half a core or more to the hypervisor, and the worst 1.8. A quarter also ran the [control](../../docs/benchmark.md#control).

| | Figure | Target |
|---|---|---|
| p99 to `durable` before the faults, ms | **529–1,537** | 150 |
| The same after a machine's loss | **356–1,071** | 250 |
| The same during a full snapshot | **553–1,605** | 250 |
| Median to `durable`, and to the result, ms | 340, 36 | |
| Resume after the loss, s | 2.34 | 2.5 |
| Three replicas again, s | 48 | 60 |
| The full snapshot, s | **Unfinished after 570** | 300 |
| Cold restart, s | **8.4** | 8 |
| Tick gaps above 100 ms | **599** | 0 |

- A round waits for the slowest host: [the journal](whole-world-runs.md) has its steps.
- The report names the load generator as a limit too: in the worst case, a load host sent 1% of its actions over 302 ms late.
- For the cold restart every node was killed, and each page cache dropped. The time runs from the first `up` until the leader logged that the world runs,
  without players. The hypervisor's cache may have held data.

## The customer's world at 7198be44

All 330 s of `customer.toml`: 250 servers, 30 million objects of 17 kB, 40,000 players with 10 view updates/s each, 80,000 actions/s,
2 million cross-server messages/s, and 20 ms of sliced game logic a tick. A machine is lost at 70 s, and a full snapshot starts at 140 s. Eighty load hosts ran the players.
Each commit ran once, and all 27.7 million actions became durable. **The two runs had different hosts, so they show neither a gain nor its absence.**

| | `7198be44` | `051e3d73` | Target |
|---|---|---|---|
| Share of the hosts' time with 0.8 cores of steal time or more | 13% | 3% | |
| Main number, ms | **2,077** | **711** | 250 |
| p99 to `durable` in the median window, ms | **528** | **416** | 250 |
| Median to `durable`, and to the result, ms | 234, 39 | 197, 35 | |
| Resume after the loss, s | **4.0** | **3.2** | 2.5 |
| The full snapshot, s | **314** | 268 | 300 |
| Tick gaps above 100 ms | **655** | **506** | 0 |

- A round waits for the slowest host: [the journal](where-the-time-goes.md) has its steps. The worst window had a host that lost 2.7 cores, and fell silent while it was emptied.
- Both reports name the load generator as a limit in two windows.

## Operations on the customer's world at 7198be44

The same worlds, hosts and load, afterwards. The steps overlap in their effects, and all actions became durable. Times to `durable` are the highest p99 of a window.

| Step | `7198be44` | `051e3d73` | Target |
|---|---|---|---|
| The leader is killed | No rollback; 0.5 s | No rollback; 0.4 s | |
| SIGTERM to six machines | Exit status 0 after 11 to 25 s; **0.83 s** | Exit status 1; 1.6 s | 0; 1.5 times the median window |
| `patch prepare` on every machine at once | The leader stayed. The commands took 46 to 290 s; **1.8 s** | 43 failed, and the leader changed 37 times; 5.6 s | No failure; 1.5 times the median window |
| A zone is cut off for 50 s, with that patch prepared | Rollback after 2.5 s; play after 4.1 s; then **up to 2.4 s** | 9.7 s; 19 s; 11 s | 3 s; 6 s; 1 s |
| The zone returns | Three zones in every group after 88 s. **1 to 15 shards a server after three minutes** | Unbalanced for good | Balanced in three minutes |
| `patch activate` | Began after **32 s**, and paused for **1.1 s**; then **1.2 s**, and **11 ticks/s** | 59 s; 0.6 s; 7.5 s; 10 ticks/s | 10 s; 1 s; twice the median window; 19.8 |

Fifteen `patch prepare` commands were still waiting when their zone was cut off, and failed then.

## The customer's world at 1cc75bad

All 330 s of `customer.toml`: 250 servers, 30 million objects of 17 kB, 40,000 players with 10 view updates/s each, 80,000 actions/s,
2 million cross-server messages/s, and 20 ms of sliced game logic a tick. A machine is lost at 70 s, and a full snapshot starts at 140 s. Eighty load hosts ran the players.
Each commit ran once on the same hosts, on a fresh world, and `051e3d73` first. In both runs all 27.7 million actions became durable.
**`1cc75bad` was slower, but its hosts lost more time to the hypervisor. So the runs show no gain at this size, and do not rule out a regression.**

| | `1cc75bad` | `051e3d73` | Target |
|---|---|---|---|
| Share of the hosts' time with 0.8 cores of steal time or more; with 1.6 | 20%; 7.5% | 14%; 4.1% | |
| Main number, ms | **1,485** | **1,362** | 250 |
| p99 to `durable` in the median window, ms | **850** | **571** | 250 |
| The same before the full snapshot, and during it | **555, 1,005** | **421, 721** | 250 |
| Median to `durable`, and to the result, ms | 378, 48 | 259, 36 | |
| Resume after the loss, s | **3.1 or more** | **2.6** | 2.5 |
| The full snapshot, to the end of the workers, s | 295 | 263 | 300 |
| Tick gaps above 100 ms; the longest, ms | **1,043; 374** | **1,148; 428** | 0 |
| Slowest server, ticks/s | **19.63** | 19.85 | 19.8 |
| Machines put on probation; shards moved | 70; 854 | 27; 362 | |

- A round waits for the slowest host: [the journal](where-the-time-goes.md) has its steps. On quieter hosts, `051e3d73` had a main number of 711 ms.
- Both reports name the load generator as a limit in two windows.
- With `1cc75bad` the lost machine had just left a probation, and owned few shards. Most workers then [counted from too late](../bugs/commands/bench-understates-resume.md), so the resume may have taken up to 4.8 s.

## Operations on the customer's world at 1cc75bad

The world of `1cc75bad`, with the same hosts and load, afterwards. One run of 340 s had the first five steps, at 12, 35, 115, 250 and 300 s, so their effects overlap. A second, of 130 s, had the activation at 15 s.
All 39.5 million actions became durable. Times to `durable` are the highest p99 of a window.

| Step | Result | Target |
|---|---|---|
| The leader is killed | No rollback; 0.55 s | |
| SIGTERM to six machines | Exit status 0 after 23 to 25 s, for three with a warning at the timeout; 0.68 s | 0; 1.3 s |
| `patch prepare` on every machine at once | 94 commands took 51 to 285 s, and **31 failed**; **2.6 s** | No failure; 1.3 s |
| A zone is cut off for 50 s, while most standbys still load | Rollback after 2.8 s; play after 5.4 s; then **1.1 to 1.8 s** | 3 s; 6 s; 1 s |
| The zone returns | Three zones in every group after 92 s. After three minutes, **up to 12 shards a server, for a mean of 9.1** | 1.25 times the mean |
| `patch activate` | Began after 2.3 s, and paused play for 0.9 s; then 0.90 s, and **17.0 ticks/s** | 10 s; 1 s; 1.7 s; 19.8 |

- The targets of 1.3 and 1.7 s are 1.5 times and twice the median window above. **The hosts were quieter by then:** 8 to 10% of their time had 0.8 cores of steal time, and the median window
  before `patch prepare` without a step had 0.32 s. Against that, SIGTERM and the activation miss too.
- The 31 commands were still waiting when their zone was cut off, and succeeded when repeated. The leader resigned once, 38 s after the zone's return.
- The mean of 9.1 leaves out the servers on probation. Only the first 40 s of those three minutes had players.
- The activation paused saving for 1.5 s, its own window had 1.7 s, and the command returned after 135 s. That run had **472 tick gaps** above 100 ms.
- With every node up, two polls of `status` warned of a missing replica in 12 groups, both during a recount. Whether a store was behind is unknown.

## One machine at fec58286

These runs used the manual's [method and commands](../../docs/performance.md#method), and all were valid. `customer-slice`:

| | `fec58286` | `7758c1f5` | Target |
|---|---|---|---|
| Main number, ms | 34 / 34 / 35 | 32 / 32 / 32 | 250 |
| Window with the rollback, ms | 62 / 73 / 85 | 486 / 388 / 371 | |
| Resume, ms | 192 / 176 / 176 | 573 / 464 / 454 | Half |
| Until every object is resident, s | 7.2 / 7.0 / 7.1 | At the resume | |
| Median to the result, ms | 7.6 / 7.6 / 7.6 | 5.4 / 5.4 / 5.4 | |
| Longest tick gap, ms | 53 / 64 / 54 | 53 / 52 / 52 | 100 |
| Cores, of which the game's logic takes 4.0 | **6.67 / 6.68 / 6.63** | 6.69 / 6.63 / 6.63 | 5.3 |
| Those of gateways; servers; stores, in the second run | 0.77; 4.99; 0.71 | 1.14; 4.77; 0.52 | |
| Archive writes, MB/s | 15.4 / 15.3 / 15.1 | 14.3 / 14.5 / 14.0 | 10% more |

The newer benchmark gives the survivors the lost server's game logic, and its clients poll their sockets, which lowers the gateways' CPU time.

`local-250`, where `fec58286` took 9% more CPU time:

| | `fec58286` | `7758c1f5` | Target |
|---|---|---|---|
| Main number, ms | 156 / 158 / 156 | 165 / 158 / 159 | 250 |
| Window with the rollback, ms | 929 / 584 / 578 | 588 / 574 / 550 | |
| Resume, ms | 1,211 / 821 / 749 | 736 / 825 / 775 | |
| Longest tick gap, ms | 74 / 71 / 71 | 98 / 71 / 70 | 100 |
| Cores | **17.3 / 17.4 / 17.0** | 15.6 / 16.0 / 15.8 | 11.5 |
| Those of gateways; servers; stores, in the second run | 5.4; 9.7; 2.0 | 5.3; 8.9; 1.5 | |
| Archive writes, MB/s | 145 / 144 / 145 | 132 / 125 / 129 | |
| Peak memory, GB | 25.3 / 24.9 / 24.7 | 21.3 / 21.2 / 21.2 | |

`peer-slice`, where Flink's first run alternated with the others:

| | `fec58286` | `6ec1ebd` | Flink | Target |
|---|---|---|---|---|
| Main number, ms (Flink: p99) | 18.5 / 18.0 / 17.7 | 34.4 / 22.2 / 22.2 | 96 / 78 | Half of Flink's |
| Cores | 2.22 / **2.32** / 2.23 | 3.04 / 3.05 / 3.13 | 9.2 / 9.2 | A quarter |
| Resume, ms | 119 / 115 / 140 | 208 / 387 / 414 | 1,100 / 1,030 | Half |
