# Where the time goes at full size

The main job is the customer's world: 250 servers, 30 million objects (519 GB), 40,000 players and 2.1 million cross-server messages a second, for 330 s.
A machine is cut off at 70 s, and a full snapshot starts at 140 s. It runs on 125 virtual hosts of 4 cores, with 80 load hosts of 2. No host is selected or replaced.
Their processors differ up to twofold, the hypervisor withholds a varying share of their time, and their network is a tunnel that runs on their own cores.
The measured builds only add log lines with each server's times in every eighth round.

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
