# Where the time goes at full size

The main job is the customer's world: 250 servers, 30 million objects (519 GB), 40,000 players and 2.1 million cross-server messages a second, for 330 s.
A machine is cut off at 70 s, and a full snapshot starts at 140 s. It runs on 125 virtual hosts of 4 cores, with 80 load hosts of 2. No host is selected or replaced.
Their processors differ up to twofold, the hypervisor withholds a varying share of their time, and their network is a tunnel that runs on their own cores.
The builds of the first two runs only add log lines with each server's times in every eighth round.

## `051e3d73`

One run. Every one of its 27.7 million actions became durable, and the history check passed.

| | Measured | Target | Limit |
|---|---|---|---|
| Main number | **711 ms**; 1 of 33 windows met the target | 250 | |
| Time to `durable`: median; p99 | 197; 551 ms | | About 33 on idle hosts |
| A round: median; p99 | 136; 379 ms | | 19 on idle hosts; 81; 244 on these |
| Tick gaps above 100 ms | **506**, so the run is invalid | 0 | |
| Resume after the loss, for 99% of the players | 3.2 s | 2.5 | 2.0, the failure timeout |
| The full snapshot | 268 s | 300 | |

The limit on idle hosts counts [the crossings, router steps and syncs of a round](round-latency.md#the-roofline) at 1 ms a crossing; an action adds six crossings and half an interval.
A snapshot needs a part from every owner, so the limit on these hosts is each round's slowest round trip from the leader, plus that round's write and commit.

| Step, in ms: median round; p99 | Half of the servers | 90% | The last |
|---|---|---|---|
| Round trip from the leader | 15; 38 | 24; 63 | 58; 279 |
| From a server's cut until it has its total | 49; 199 | 59; 243 | 84; 276 |
| From the announcement until the leader has the audit | 65; 213 | 81; 289 | 112; 341 |
| Until two stores have synced the part | 74; 238 | 91; 291 | 124; 383 |
| Until the commit | | | 130; 373 |

Of the median server's 74 ms, 49 are a wait for the slowest host's counts, 15 the network, 9 the write, and under 1 the encoding.

| Mean cores of a host's 4 | All hosts | The host of the last round trip |
|---|---|---|
| Tick threads, with 0.8 of game logic | 0.99 | 1.10 |
| Router; gateway; store | 0.18; 0.08; 0.09 | 0.15; 0.09; 0.11 |
| The tunnel and the kernel's network, for 63,000 TCP segments a second | 1.05 | 0.63 |
| Waiting for the disk | 0.02 | 0.03 |
| Steal time | 0.18 | **1.08** |
| Idle | 1.39 | 0.75 |

**The last hosts were last because the hypervisor slowed them.** A host had 0.8 cores of steal time or more for 3% of its time. Such hosts ended half of all rounds, and had 89% of
the owners' tick gaps. A round waits first for one slow host's counts, and then for the part of another: the two were the same in only 26% of the rounds.

## `7198be44`

One run, with [scheduled cuts and fewer packets](slow-host-rounds.md), and [quick evacuations](leaving-slow-hosts.md). Every action became durable, and the history check passed.
**These were other hosts, with four times as much heavy steal time:** 13% of their time had 0.8 cores or more, and 5% had 1.6. The old build did not run on them, so the two tables do not show what the changes gain.

| | Measured | Target | Limit |
|---|---|---|---|
| Main number | **2,077 ms**; the next windows had 1,231 and 820, and none met the target | 250 | |
| Time to `durable`: median; p99 | 234; 1,348 ms, with the rollback | | About 33 on idle hosts |
| A round: median; p99 | 153; 570 ms | | 19 on idle hosts; 72; 325 on these |
| Tick gaps above 100 ms | **655**, so the run is invalid | 0 | |
| Resume after the loss | 4.0 s; 2.0 at the median | 2.5 | 2.0 |
| The full snapshot | 314 s | 300 | |

The steps are those of the first 67 s, and now count from the time of the cut. So the first row has only the way from a server to the leader, and the limit has only that way too.

| Step, in ms: median round; p99 | Half of the servers | 90% | The last |
|---|---|---|---|
| A server's lateness at the cut, and its way to the leader | 14; 81 | 22; 94 | 43; 283 |
| From a server's cut until it has its total | 33; 183 | 51; 288 | 71; 343 |
| Until the leader has the audit | 53; 220 | 75; 306 | 110; 504 |
| Until two stores have synced the part | 82; 252 | 101; 378 | 130; 504 |
| Until the commit | | | 136; 526 |

Of the median server's 82 ms, 33 are the wait for the counts, 14 the network, and 29 the write. The write was 9 before. Evacuations give a group several owners, and a store reports a group only when it has
the part of each, so much of that is probably another server's seal.

| Mean cores of a host's 4 | All hosts | The host that was last in the first step |
|---|---|---|
| Tick threads | 0.99 | 1.07 |
| Router; gateway; store | 0.13; 0.08; 0.11 | 0.12; 0.08; 0.13 |
| The tunnel and the kernel's network, for 57,000 TCP segments a second | 0.74 | 0.56 |
| Steal time | 0.41 | **0.94** |
| Idle | 1.48 | 1.03 |

**The last hosts were again the slow ones.** In the first 180 s, a round above 300 ms spent 140 ms on the first step, 216 more until the last audit, 36 on the write and 31 on the commit. Beside that:

- The limit of 16 emptied machines was full from the world's creation on. About 84 evacuations in 330 s caused 374,000 misses of cold rows, for 40,000 before.
- The leader changed before the load began, and its new machine kept its shards. That host was saturated, and in one sample its router waited for a core 60% of the time.
- The worst window had a host with 2.7 cores of steal time, which took 1.1 s to report a cut while it was being emptied.

[Later commits](leaving-slow-hosts.md#cold-rows) address the creation and the leader's machine, and ran in the comparison below.

## Both builds on the same hosts

Two questions need the full size, since they depend on 2 GB of cold rows for each server and on 125 separate hosts:

1. Is the main number of `7198be44`, 2,077 ms against 711, a regression, or did its hosts cause it? `051e3d73` and then `1cc75bad` run the main job on the same hosts, each on a fresh world.
2. Do the operations meet their targets with `1cc75bad`? They are a killed leader, SIGTERM to six machines, `patch prepare` on every machine, a zone's loss and return, and `patch activate`.
   The open figures are the activation's delay, the longest `prepare`, the shards of each server three minutes after the zone's return, false warnings, and `durable` and the tick rate after the activation.

Each build ran once, with the whole job and without the log lines of rounds. [The earlier figures](earlier-figures.md#the-customers-world-at-1cc75bad) have the tables. No run broke a rule on history or durability.

**The hosts explain much of the first gap, but a regression remains possible.** `051e3d73` had 1,362 ms here, where 14% of the hosts' time had 0.8 cores of steal time or more. It had 711 ms with 3%.
`1cc75bad` had 1,485 ms, and its medians were half as long again: 850 ms against 571 for a window's p99, and 378 against 259 for an action. Its share was 20%, thirteen minutes later.
So the same hosts are no control either. Ten minutes after that the share was 6 to 12%, and undisturbed windows of the same world had 244 to 414 ms. Separating the builds needs several short alternations.

| In the 330 s | `1cc75bad` | `051e3d73` |
|---|---|---|
| Machines put on probation | 70, of which 46 ended another's | 27 |
| Shards moved | 854 | 362 |
| Misses of cold rows; their p99, ms | 295,000; 1,182 | 102,000; 253 |
| Busy cores of the median host, tunnel included | 2.54 | 2.51 |

The gain of [quick evacuations](leaving-slow-hosts.md) with small objects did not appear. A fifth of the hosts were slow at a time, and only an eighth may be empty, so some owner was always slow.
Each swap at the limit moved 4 GB, often to the machine that it had just released. I suspected that this costs more than it gains. [An alternation on quieter hosts](leaving-slow-hosts.md#three-policies-at-full-size) did not confirm that.

**The operations meet some of their targets.** The activation begins after 2.3 s, for 32 before, and a zone's rollback and resume are in time. What stands in the way of the rest:

| Miss | Measurement |
|---|---|
| 2.6 s to `durable` during `patch prepare` | It came while the standbys started and joined. The hosts had 1.6 idle cores, more than before, and the leader's thread rose from 0.33 cores to 0.74. Not traced. |
| Commands of up to 285 s | After 125 s, 69 of 250 standbys were ready. The zone's loss then gave the remaining servers more shards to load. |
| 1.1 to 1.8 s after the zone's loss | 144 servers had all 2,000 shards, and the run had 2.0 million misses. |
| 12 shards on a server after three minutes | The maximum stayed at 16 for 110 s after the return, while standbys loaded and evacuations went on. |
| 17.0 ticks/s after the activation | 4.7 million misses. A host's idle cores fell from 1.3 to 0.4, and were back at 1.0 after 100 s. |

The report's median time to the rollback's `sync` was 388 ms, which a failure timeout of 2 s rules out. Each worker counts from its own first unanswered action, and the lost machine had so few shards that most had none until later.

## The release on the same hosts

Two questions need the full size once more:

1. Is the release slower than `051e3d73` on the same hosts? The last comparison left that open. Each runs the main job on a fresh world, `051e3d73` first.
2. Do the operations meet their targets after the fixes of `patch prepare` and of the balancer? They run on the release's world, with the same steps and targets as before.

`d641bf83` stood for the release; later fixes have not run at this size. Each build ran once, twelve minutes apart. [The manual](../../docs/performance-cluster.md#the-customers-world) has the tables. No run broke a rule on history or durability, and all were invalid for tick gaps.

**These runs show no regression in the time to `durable`.** The steal time was similar, and steady. The main number was 648 ms against 1,308, but the latter is one window: the second-worst had 526 against 620.
Before the full snapshot the median windows were equal, and during it `d641bf83` had 292 ms against 383. Its median result came 7 ms later, which is not traced.
One run each cannot separate such differences from chance, nor say how the builds compare on hosts as busy as those of the last comparison.

The builds had no log lines of rounds, so the steps are those of `trace` in `status`. That has means for the median server, and none for the last one, for which a round waits.

| The minute before 63 s; before 323 s, in the full snapshot | `d641bf83` | `051e3d73` |
|---|---|---|
| `cut`, ms | 14; 13 | 13; 16 |
| `seal` | 25; 33 | 36; 52 |
| `write` | 13; 22 | 7; 13 |
| `commit` | 7; 5 | 4; 5 |

| Mean cores of a host's 4, in the 330 s | `d641bf83` | `051e3d73` |
|---|---|---|
| Tick threads | 1.02 | 1.03 |
| Router; gateway; store | 0.14; 0.08; 0.18 | 0.17; 0.08; 0.17 |
| Outside the nodes' threads, with the tunnel; TCP segments a second | 0.89; 66,000 | 1.00; 76,000 |
| Waiting for the disk | 0.02 | 0.02 |
| Steal time | 0.21 | 0.18 |
| Idle | 1.41 | 1.29 |

`d641bf83` had 145,000 misses of cold rows, for 37,000. The resumes are not quite comparable, since the benchmark of `051e3d73` [can understate them](../bugs/commands/bench-understates-resume.md).
Logs were copied from the hosts for 10 s just after the machine's loss in the run of `d641bf83`.

**The operations meet the targets that the fixes aimed at, except for `durable`.** No `patch prepare` failed, the leader stayed, and the fullest server had 1.21 times the mean from 177 s after the zone's return. The misses:

| Miss | Measurement |
|---|---|
| 2.8 and 3.5 s to `durable` during `patch prepare`, for 2.6 before | The windows were 5 to 25 s after the commands, and all but two standbys were up after 7 s. The hosts' idle cores fell from 1.4 to 0.7, and TCP retransmissions rose fivefold. Four machines went on probation, and one delayed a seal by 0.9 s. The leader's thread took up to 0.6 cores. Not traced further. |
| 1.2 to 1.6 s after the zone's loss | 146 servers had all 2,000 shards, and the run had 1.6 million misses. |
| 17.1 ticks/s and 0.77 s after the activation | 4.5 million misses. A host's idle cores fell from 1.4 to 0.4, and were back after 100 s. |
| 0.49 s during SIGTERM | Windows without a step had up to 0.50 s too. |

The report has 2.9 s as the resume after the leader's kill, although that window's p99 to `durable` was 0.55 s. That is not traced. The supervisors' exit statuses were not recorded.
