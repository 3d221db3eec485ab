# The latency of a round

## Problem

On 63 hosts, a round of the customer's world took 70 to 80 ms for the median server: cut 14, seal 33 to 43, write 15 and commit 7. One machine
with the same load for each server needed about 8. The benchmark also flattered the engine. It ran its 20 ms of game logic in slices of 0.8 ms, and
a survivor got none of the work of the shards that it took over.

With `game_logic = "indivisible"`, the median to `durable` on `customer-slice` with smaller objects rose from 21.5 to 76 ms, and the p99 from 32 to 125.

Unless stated, figures are from three alternating runs on a quiet 32-core machine, of `customer-slice` with 300,000 objects of 2 kB, for 8 s.
*Simulated* figures are from one deterministic run each, without clients:

```sh
worldcut-sim scale --servers 250 --servers-per-machine 4 --cores 8 --link-delay-ms 1.5 --slow-packet-fraction 0.03 \
    --cpu-factor 0 --settling-ms 2000 --duration-ms 1500 --tick-cpu-ms 20 [--indivisible]
```

Only [the last section but one](#the-seal-on-125-hosts) has figures from many real hosts.

## The roofline

From the leader's announcement to the gateway's notice. A wake-up takes 40 µs, and one direct, synced write 0.6 ms. A crossing of the tunnelled
network takes at least 1 ms, and 3 on average under load. A busy router reads its links every 0.5 ms.

| | `customer-slice`, one host | 250 servers on 63 hosts |
|---|---|---|
| Network crossings: directive 2, markers 2, write 1, store report 2, Raft 2, notice 2 | None | 11: 11 ms |
| Passes through a router, half a step each | 4: 1 ms | 12: 3 ms |
| Wake-ups: one for each receiver, and two for each sync's job | 11: 0.4 ms | 11: 0.4 ms |
| Syncs: the store's and the followers' | 2: 1.2 ms | 2: 1.2 ms |
| Bytes: a part of about 8 kB, by estimate, to three stores | 0.03 ms | 0.03 ms |
| The slowest server's current step of game logic, at the cut and at the seal | 2 of 1.7 ms | 2 of 1.7 ms |
| **Floor of a round** | **6 ms** | **19 ms** |
| Measured before these changes | About 8 ms | 70 to 80 ms |
| An action adds its own hops, and half an interval on average | 5 + 7.5 ms | About 10 + 9 ms |

One host is near its floor, so its latency is the interval and the game logic. Bytes matter nowhere. On many hosts the floor is of little use,
because three steps wait for the slowest of all, and so cost the tail of a crossing's delay and not its mean.

### Why the seal took 33 to 43 ms

A server seals when the last host's marker has arrived: two crossings for that host's directive, and two for its marker.

| Part | ms | How I know |
|---|---|---|
| The slowest of 63 such paths, less the server's own directive | 24 | Sampled, with exponential crossings of 3 ms, which the 14 ms of `cut` imply |
| Steps of game logic that the server ran while it already had the counts or the part to send | Up to 3 of 1.7 ms | The code. They are longer on a host that loses CPU time. |
| Page faults of the slowest tick thread | Unknown | 2.5 to 4 a second on each server, of 6 ms at the median on such hosts. Among 250 servers, four would be in one at any time. |

The first is the price of a log at the receiver: no part can be written before the slowest message has arrived. Only fewer packets, or a better
network, shorten it. The other two are removed below.

## Changes, each alone

| Change | Workload | Before | After |
|---|---|---|---|
| Aligned ticks | Indivisible: median; p99 | 76 / 74 / 75; 129 / 128 / 126 | 22 / 21 / 21; 43 / 45 / 47 |
| | Simulated, indivisible: median round | 150 | 130 |
| Cuts placed around aligned ticks, on a later build | Indivisible: median; p99. Sliced had 22; 33. | 28.0 / 28.6 / 27.5; 51 / 52 / 51 | 24.5 / 24.1 / 23.7; 46 / 48 / 45 |
| The round's work before game code | Sliced, at an interval of 10 ms: median; p99 | 20.5 / 18.8 / 18.4; 30.4 / 27.9 / 27.1 | 17.9 / 17.8 / 17.2; 26.8 / 26.8 / 26.0 |
| | The same: the trace's `seal` | 1.9 / 1.7 / 1.7 | 1.4 / 1.4 / 1.4 |
| | `local-250` with 300,000 objects: main number; cores | 196 / 194 / 164; 18.4 / 16.9 / 16.8 | 165 / 159 / 157; 17.2 / 16.7 / 16.7 |
| | Simulated: median round, sliced; indivisible and aligned | 142; 130 | 143; 124 |
| Cuts on demand | 3 servers, 1,000 payments/s: median; p99 | 12.9 / 12.0 / 11.9; 21 / 20 / 20 | 5.7 / 5.4 / 5.5; 8.6 / 8.7 / 8.4 |
| | The same: cores | 0.79 / 0.66 / 0.60 | 1.61 / 1.41 / 1.47 |
| | The same for 50 s, one run: all nodes' MB; resume after a crash | 725; 66 | 995; 107 |
| No shards on the leader's machine | Simulated: median round without game logic; sliced; indivisible | 117; 143; 124 | 112; 129; 129 |
| No purges at all, two runs | Whole `customer-slice`: faults a second on ten tick threads; GB | 25 / 40; 23.7 | 0 / 0; 23.9 |
| Rare purges, as built, two runs | The small slice with 2 ms of game logic, from 25 to 50 s: those faults | 8 / 4 | 5 / 2 |
| A windowed minimum in the pacer | A constant 30 ms more, in its unit test: interval | 90 ms for good | 90 ms for 11 s |

### Aligned ticks

With ticks spread over the period, some server is always inside its system, so both of a round's waits take the whole 20 ms, and each hop of an action
waits 40% of the time. Aligned, all are idle for the same 27 ms. The phase comes from the directives' `send_time`, whose minimum offset needs no
synchronized clock. It moves by 2 ms a tick at most.

Only servers with a long system align, and only with two cores for each: on a crowded host, aligned ticks would queue for the cores.
Aligning sliced ticks too gave 17.8 / 16.8 / 16.3 ms for 17.9 / 17.8 / 17.2, and p99s of 28.6 / 26.3 / 25.6 for 26.8 / 26.8 / 26.0. That is too little to
risk bursts of packets on hosts whose network is the limit.

### Cuts around aligned ticks

The slowest actions were of two kinds: those that waited for the tick and then just missed a cut, and those whose cut came too late to be sealed before the
next tick. The leader now places three cuts in each period, from the servers' reported tick ends and its own shortest seal. Where a seal outlasts the idle
time, as on many hosts, the cuts stay evenly spaced.

**The target of 1.3 times the sliced latency holds for the median, at 1.09, and is missed for the p99, at 1.4.** An action that arrives as a tick starts
waits 23 ms, then 7 for its hops and about 8 for its round, so 1.15 is the floor.

### Cuts on demand

A round costs about 0.9 ms for each server, so the same policy on `customer-slice` would add a core or more. It is therefore limited to small clusters
whose servers are nearly idle. My first version never saw a server as busy, because the leader takes the load out of a status before the rounds read it.
That is why the sliced runs above had an interval of 10 ms. `a_busy_cluster_keeps_its_interval` now covers it.

A fifth of the simulator's random plans have it on. Their handlers take no time, so such a run has four times the rounds.

### The pacer

A plain windowed minimum would ratchet under lasting saturation: each window would absorb the queue delay into the baseline, and the interval would
fall until the queue had grown by as much again. So a rise of the baseline is a trial. If the round trip grows afterwards, the old baseline returns,
and the next trial waits twice as long.

### Purges

mimalloc returned free pages every 4 s, and the next journal or buffer faulted a huge page in again. Turning that off for good would keep the memory of
every shard that has left, on which the leader's placement relies. A thread now purges 2 s after growth or a large free, and doubles that delay each time.
Reused encoder buffers were not needed: without purges, the allocator reuses them. The runs of the schedule as built were too short for its long delays, and
showed no change of latency on one quiet machine. That purges lengthen the seal on many hosts remains an inference.

### The leader's machine

The alternative was to give the managers' machines no servers. But 250 servers on 245 machines leave five with two servers on two cores, and each round
would wait for those. Instead the first leader creates the world without its machine, whose shards go one each to other machines. The simulator gives
each thread of a machine a free core, so it understates the gain; a model fitted to 125 real hosts predicts 16 to 30 ms.

## The seal on 125 hosts

The customer's whole world ran on 125 hosts of 4 cores at `5153c45f`. For the median server a round took: cut 18 ms, **seal 82 to 127**, write 20 and commit 7.

| Suspect | Evidence | Verdict |
|---|---|---|
| Lost packets: each host retransmitted 20 segments a second | On the host that I looked at, 5,006 of 5,316 were loss probes, and 4,881 were reported as duplicates | A symptom of late peers |
| The channel's retransmission after 350 ms | Some servers' highest `seal` lateness was 336 to 413 ms. But most of them shared a column of the grid with a slow host, and slow hosts had such delays in `cut` too. | Probably a coincidence |
| Hosts that lose CPU time | Several at a time lost 1.7 to 2.2 of their 4 cores for 10 to 20 s, and then had no idle time. Their mean lateness over a minute was 15 to 25 ms, so about 75 in such a period, and up to 500. | Yes. But a real-time thread there mostly stalled for only 7 to 20 ms. |
| Our own boost of late ticks | On such a host every tick is late, so both tick threads were real-time for 40 of every 45 ms. The profiles show that packets pass through kernel workers that are bound to cores 2 and 3, for 0.3 cores. | It delays packets; see below |

To test the last one, I bound an always-late tick thread (`tick_cpu_ms = 60`) to one core, beside a normal thread that slept for random times of up to 2 ms.
Three alternating runs on a busy 32-core machine:

| A boost | Mean wait of a packet that needs that thread, ms | p99 of its wake-ups, ms |
|---|---|---|
| 40 ms at a stretch | 17.9 / 18.1 / 17.6 | 42.5 / 43.7 / 41.6 |
| 2 ms, with breaks of 1 ms in the normal class | 0.6 / 0.6 / 0.5 | 5.3 / 5.3 / 4.7 |

A round visits each owner twice, and each visit receives and sends. The price is that a late tick is sure of two thirds of its core, and not of nine tenths.
The simulator has no scheduler, so it cannot show the effect.

**Runs on those hosts did not confirm it.** Each had a small world at the full rates, for 20 s, and two to four other hosts that lost 1.5 to 2.3 cores:

| Build, one run each | Boost | The median server's seal, ms |
|---|---|---|
| `2becd8e6` | 40 ms at a stretch | 52 |
| `5153c45f` | 40 ms at a stretch | 71 |
| `5153c45f` | Off | 48 |
| `f1e8a45c` | With breaks | 66 |

Runs with the same boost differ as much as any two. The breaks stay for the wait that they remove on one core, but a host without enough CPU time delays the seal in any case.

A handoff also stops the cuts until its last snapshot is complete and the target has loaded it. The actions of that time wait for two rounds. Probation started 58 times
in this run, so most windows of 10 s had such a pause. That is unchanged.

## Not built

| Option | Most that it could gain | Why not |
|---|---|---|
| A network thread that cuts during a system | Emulated earlier: 29; 60 ms, where aligned ticks gave 30; 51 | An action must wait for the system in any case. In the simulation of many hosts, aligned indivisible ticks are as fast as sliced ones. Every write of a system would need a second journal. |
| One sync for each frame, into a prewritten file ([built later](prewritten-logs.md)) | Without the marker's sync: 5.6 / 5.1 / 5.1 ms for 5.7 / 5.4 / 5.5, and 0.03 to 0.1 cores for three stores at 270 cuts a second. The model of 125 hosts predicts 5 of 165 ms. | A torn frame would be one that still has sectors of a filler pattern. That replaces the rule which tells lost data from a torn write, and a power loss could no longer be emulated by truncation, as every outside test does. It is worth more on disks whose sync takes milliseconds. |
| A list of a part's unchanged shards | 160 bytes for each idle shard and replica | Every reader of a layer takes the shard's tail from it. In the customer's world nearly every shard changes in every epoch. |
| Cuts at times that the leader announces ahead ([built later](slow-host-rounds.md#scheduled-cuts)) | 4 to 10 of 165 ms, in the model | The slowest host must still receive its markers and send its part, so with one slow host it gains nothing. Tickets would have to wait for the announced cuts. |
