# Rounds on hosts that lose CPU time

## Problem

At full size, [a round waits twice for a host that the hypervisor slows](where-the-time-goes.md), and packets take more of a host than the game does.
This entry is about the transport and the round. [Another](leaving-slow-hosts.md) is about moving the shards.

## Questions for a cluster

One machine has neither a tunnelled network nor steal time, so it cannot answer these. About one host in thirty is slow at a time, and a round
passes two of them, so 64 hosts of 4 cores are the fewest that show the effect.

1. Which packets and wake-ups take a host's CPU time, and which period removes them without adding more latency than it saves?
2. What do scheduled cuts, markers around slow hosts and adaptive lingers each gain?
3. Alternated with `051e3d73` on the same hosts, what do all the changes gain together?
4. On 125 hosts: where does the time go now, and do a drain, a patch and a zone's loss meet their targets?

## A host's packets

128 servers with half of the customer's rates and small objects, on 64 hosts. These are TCP segments a second inside the tunnel, from the sockets of one host, at the old periods.

| Links | Data, out and in | Acknowledgements |
|---|---|---|
| 320 clients | 5,300 | 4,400 |
| 14 routers | 7,100 | 1,600 |
| Parts, to and from stores | 840 | 560 |

Each costs about 55 µs, and the tunnel turns 20,000 of them into 54,000. So the clients have half of the packets. The two thirds that a run without players had suggested
for the engine is too high. Two thirds of the clients' data are views, which the workload fixes.

## Each change alone

My first run compared 13 variants in windows of 3 s, seven times each. Their medians differed by 10% and their tails threefold, in no plausible order: steal time decided.
So a scratch build then read every setting from a file, and each setting took a random level in each window of 2 s, the same on all hosts. A regression of the logarithms on the levels and on
the highest steal times gives each effect from all windows. Probation was off. Latencies run from the gateway's receipt of an action, and include moves.

Each cell is a change in percent: first on the hosts as they were (157 windows), and then with half of two hosts' time taken by a real-time load (118 windows).

| Change | Median to `durable` | A window's p99 | Median round | Busy cores | Kept |
|---|---|---|---|---|---|
| *Standard error* | *2; 2* | *4; 5* | *2; 3* | *under 1* | |
| Cuts announced up to 80 ms ahead | −3; −5 | −1; +2 | **−7; −10** | 0; +1 | yes |
| Markers around a slow forwarder | +1; +1 | +3; +2 | +1; +2 | 0; +1 | no, see below |
| A linger of half the link's queue delay | −2; −5 | −2; −9 | −2; −5 | 0; 0 | yes |
| A linger of all of it | +1; −2 | +2; +2 | +1; −2 | −1; −1 | no |
| A linger of 7 or 8 ms, for 3.4 | 0; −1 | +3; +2 | −4; −5 | **−6; −6** | yes |
| Of 12 ms | +2 | +7 | −4 | **−9** | no |
| A cut every 30 or 32 ms, for 17 | +4; −1 | +4; +1 | **−6; −9** | **−7; −5** | yes |
| Every 45 ms | **+11** | **+13** | **−9** | **−9** | no |
| Routers' steps and servers' reads half as often | **+6** | +5 | +4 | −2 | no |
| Tick threads at nice 10, with slices of 10 ms | 0; −5 | +1; −3 | +1; −4 | 0; 0 | no |
| Routers at nice −10 | −4; +2 | −1; +5 | −4; +2 | 0; 0 | no |
| The boost of late ticks 15 ms later | −2; 0 | 0; −1 | −3; −2 | 0; 0 | no: a quarter more gaps |
| CUBIC for BBR | −2; +1 | +1; −2 | −1; +1 | 0; +1 | no |
| The kernel's 200 ms for a retransmission | 0; −2 | +1; −6 | +1; −1 | 0; 0 | no |
| Completions to every store, and a longer wait for markers | −1; +2 | +1; +4 | −1; +1 | 0; −1 | no |
| *One more core of steal time on each of the four worst hosts* | *+105; +81* | *+134; +115* | *+168; +99* | | |

- **I expected fewer packets to be the largest gain,** since a host that has lost two cores needs more than two. It is a small one. Hosts with 0.8 cores of steal time or more still had
  0.8 idle. A packet passes five threads on each host, and each waits while the hypervisor runs something else on its virtual core, whether or not another is idle.
- The longer linger and interval save an eighth of a host's CPU time, and cost about nothing where hosts are slow. A result takes 2 to 5 ms longer. Up to twelve hosts keep the shorter periods.
- The last row outweighs all others together. So the rest of the work went into leaving such hosts.

## Detours that gained nothing

Batches already leave a forwarder whose route is twice as slow as the other. I added two more detours, and each passed a router test with a host that is 40 ms late:

- `4c6f7a6b` sends markers along the batches' route, unsummed, so that a slow owner is crossed once and not twice.
- `1d115f7e` avoids slow hosts as it does vacant ones, over three links if both forwarders of a pair are slow. I built it after the full-size run, in which healthy hosts had late seals.

Two more runs of the same kind had probation on (121 windows), and then six hosts under a real-time load without it (87 windows). Standard errors are 2 to 3, and about 10 for the gaps.

| Change, in percent | Median to `durable` | A window's p99 | Median round | Tick gaps |
|---|---|---|---|---|
| Markers around a slow forwarder | +1; +1 | −1; **+7** | 0; +1 | +2; 0 |
| Three links around slow hosts | +3; 0 | +5; +2 | +4; −1 | +21; +7 |
| Reports every 1.5 ms, for 4 | −1 | 0 | −3 | +1 |
| The benchmark's game logic reads its clock a tenth as often | +1 | +1 | +1 | 0 |
| *Without* the [boost's omitted breaks](slow-ticks.md) | +3; +4 | +5; +3 | +3; +4 | +12; **+44** |

`18182be4` removes both detours. I do not know why they fail. My guess is that a host's stalls last for tens of milliseconds, while a ping sees one sample in 100 ms, so a route changes after the stall.
The boost stays as it is: I had suspected it of starving the network, and it does no measurable harm.

## Scheduled cuts

A directive names the newest announced cut and its time. A server converts that with the lowest offset of the last seconds' directives, and waits. That is a delayed directive, which the
protocol already allows: a later color still forces the cut, and no result depends on a clock. Three things would have made the cuts early again, or unsafe:

| Trap | Rule |
|---|---|
| A gateway colors actions with the newest cut that it knows. | It reads only `cut`, which is the newest one whose time has come. |
| A ticket must name an epoch after every announced cut, and 300 connections a second would force them all. | The leader sends it when that epoch starts, so a login takes up to 80 ms longer. |
| A new leader learns its predecessor's cuts from the servers' epochs. | A server makes its scheduled cuts as soon as it sees a new term. |

One host, and a cluster that cuts on demand, announce nothing ahead.

## A log at the sender that keeps the audit

It would save the second visit to a slow host, which is 31 of a median round's 75 ms and 126 of the slowest 1%'s 234. [The one that was built](cut-protocol.md#the-sender-side-log) has no audit, because
only a pair of servers knows whether a batch was in flight. I found two designs in which each message is in exactly one log, and built neither.

| Design | Why not |
|---|---|
| A slow receiver applies a color only some cuts later, and its senders log the colors in between. | Each message to that host then waits as long as the seal did. Over 1% of the actions touch a slow host, some twice, so the p99 would not fall. |
| A healthy router carries all batches to a slow host, keeps them, and finishes and writes that host's part. | It needs the same quick detection as moving the shards, a store would have to accept a layer from another machine than its owner, and the slow host's ticks would still be late. |

## All changes together

[The manual](../../docs/performance-cluster.md#against-the-eighth-release) has the three pairs. By their medians, against the targets:

| | Of `051e3d73` | Target | |
|---|---|---|---|
| Main number | 0.62 | 0.5 | Missed |
| Median to `durable` | 0.78 | 0.67 | Missed |
| Tick gaps | 0.06 | 0.25 | Met, but no run is valid |
| Busy cores of the median host | 2.12, for 2.22 | 1.8 | Missed |

The first pair's old build had the mildest hosts of the six runs, and nearly tied. Two single pairs of earlier builds, on other hosts, had 377 against 303 ms and 312 against 482.

## What stands in the way

| Obstacle | Measurement |
|---|---|
| An evacuation needs a verdict, and then the slow host's last cut. | The worst owner's mean steal time fell from 1.8 to only 1.1 cores. At full size, and in the run of 121 windows, the worst round had an owner that had just reached 2.7. |
| An emptied host's store stays in its groups, and two slow stores of one group delay its quorum. | The last write followed the last audit by 7 and 9 ms where one host at a time lost 2 cores, and by 22 where three did. The worst rounds of the three pairs had such hosts. That their stores are the cause is inferred. |
| Evacuations return most of the CPU time that the longer periods save. | The median host runs an eighth more shards, and writes to more groups: 48,000 segments a second, where the same periods without probation had 37,000. |
| Clients' packets | They are half of all, and the workload's ten views a second fix most of them. |
| Cold rows | At full size each evacuation and its refill move 8 GB, so only the worst hosts are left. |

The clusters took 622 core-hours: 333 on 64 hosts, and 289 on 125.
