# Leaving a slow host within a second

## Problem

The main number is about the longest stall of completions in a run. At full size, hosts that lost 0.8 of their 4 cores to the hypervisor were the last in half of
all rounds. [Probation](slow-machines.md) left them after seconds or never: its average covers 20 s, and such a host is late only now and then. Of the 5.1% of host time with
that much steal, owners still had 2.9%. A handoff then stopped the cuts twice, so that its own window was often among the worst.

## The signal

A Python model replayed the recorded run of `051e3d73`: 125 hosts, 1,718 rounds. It drew the round trips of hosts that had been empty from those with the same
steal time. A host is empty one second after its verdict, and at most 16 are. The model has no load that moves with the shards.

| Rule | Evacuations a minute | The last round trip: p99; the longest of a median window, ms | Owners' time with 1.2 cores of steal |
|---|---|---|---|
| None | 0 | 279; 263 | 2.62% |
| As recorded | 2.0 | 195; 156 | 0.97% |
| 50 ms late for 30% of the last second | 6.4 | 146; 132 | 0.47% |
| 20 ms late for 30% of the last second | 14.2 | 132; 118 | 0.25% |
| A mean excess of 30 ms over the last second | 10.9 | 138; 118 | 0.27% |
| Steal above 1.0 cores | 12.7 | 131; 126 | 0.17% |
| Steal above 1.2 cores | 8.0 | 145; 122 | 0.22% |
| Steal above 1.4 cores | 5.1 | 173; 136 | 0.39% |

Quick rules on round trips do about as well as steal time. But they cannot tell a contended host from a single pause, from a burst of noise, or from a heavy shard, which is why the
old rule is slow. **So gateways report their host's steal time, and the old rule stays for everything else.** Each sample of 250 ms counts for 80% at most, so one pause adds 20 points.
The limit is relative to twice the median, so machines that share a host never differ by it. No shard causes steal, so the excuse for a slow server's targets does not apply.

## The limit of an eighth decides

I chose 20% above twice the median from that model. On 64 other hosts it gained **nothing**: a main number of 377 ms against 303, in one run each. Their steal came in
episodes of 5 to 20 s that visited every host. The eighth was always full of hosts that had recovered, while owners with 2.2 cores kept their shards. The first
traces had hidden that, since their slow hosts stayed slow. A second model replayed 864 s of the new hosts:

| Points above twice the median | At the limit | Evacuations a minute | Time with an owner above 1.8; 2.1 cores |
|---|---|---|---|
| No rule | | 0 | 57%; 15% |
| 20 | A host yields after 20 s of health | 12.5 | 21%; 5.1% |
| **30** | **The host with the least steal yields, if it has 15 points less** | 13.6 | 8.3%; 0.8% |
| 30, if a host were empty after 0.5 s | The same | 13.6 | 5.8%; 0.3% |
| 35 | The same | 8.5 | 13%; 1.7% |
| 40 | The same | 4.8 | 23%; 3.6% |

Evacuations avoid targets that are halfway to the limit, and refills those above it. The leader's machine needs 40 points, since an election stalls everyone.

On a third set of 64 hosts, that rule and the changes to the cuts below had a main number of 312 ms against 482, and 74 tick gaps against 417, in one run each.
Its longest rounds had three or four *emptied* hosts above 2 cores. I suspect two slow stores in one group, and did not trace it.

## Cuts during a handoff

Cuts used to stop from the proposal of the last epoch until every owner had confirmed it, and again from that cut until the targets had loaded its snapshot.

- **The last epoch is half a round ahead,** so the confirmation is usually over before its cut is due.
- **A target cuts before it has loaded.** It holds back those parts, and then adds the shard to each with an empty journal and the messages that its snapshot had in flight.
  That is the state of a shard that was loaded and cut at once, so nothing changes for the audit, the stores or a rollback.
  Only periodic cuts pass a loading target, for one second, and they start no base. So the detection of lost chains sees the same stall as before.

The simulator drained a server with delayed links, beside one with 30 ms. The cells have the longest time to `durable` of payments between the others, as the median and the worst of 20 seeds,
in ms. Cuts were not yet announced ahead of their time.

| The source's delay, each way | 30 ms | 50 ms | 80 ms |
|---|---|---|---|
| Without a handoff | 150; 170 | 240; 240 | 380; 380 |
| Both pauses | 250; 260 | 330; 340 | 530; 540 |
| Only the cuts before the load | 200; 250 | 330; 390 | 530; 550 |
| Only a last epoch that is a round ahead | 250; 260 | 330; 340 | 450; 460 |
| Both changes, a round ahead | 170; 230 | 240; 290 | 380; 380 |
| **Both changes, half a round ahead** | 180; 240 | 240; 300 | 380; 390 |

Each change alone leaves the other pause as the longest. My first scenario had fast rounds after the handoff, and showed no gain from the cuts before the load.
With cuts announced ahead, the handoff no longer shows in this scenario. Actions on the moved shards still wait for the last snapshot and the load.

On 64 hosts an evacuation took 0.45 to 0.75 s, and 0.3 to 0.45 s more for each last cut that was ahead of it. So an evacuation now starts during another handoff's last cut,
ready ones share the next, and a refill yields for a second. The leader also keeps store reports across placements that change no group. None of these four has a measured gain.

## Cold rows

An evacuation at full size streams 4 GB, and the refill as much again. Streams now ask the stores of emptied machines last. The limit for steal time rises by 4 points for each percent of
the shards that lack cold rows, up to 12. A world of small shards is thus unaffected, and a large one leaves only its worst hosts.

The first run at full size had hosts with five times the steal time of the recorded run. It led to these changes, whose gains are not measured:

| Finding | Change |
|---|---|
| A new leader's machine kept its shards for minutes, since only the balancer emptied it, after a minute. | It is evacuated after 5 s. A leader that resigns prefers a voter with little steal time. |
| The world's creation put 16 machines on probation. | Steal time counts only from 1.5 s after a generation runs. |
| Released hosts got a shard or two, and relapsed at once. | A host whose mean of 30 s is high gets none. |
| With samples of at most 60% and a penalty of 20 points, the worst hosts took up to 2 s to reach the limit. | The two are now 80% and 12 points. |

One evacuation still took 2.9 s, from a host that lost 2.7 cores and was silent for long enough to start a failover's preload. Its last cut needs that host.

**Not built: leaving the rows on the source.** The source could keep its table, and get the shards back with only the deltas since. Logs are merged after 15 to 30 s, so that needs a pinned
snapshot for each evacuation. The smallest design is a return handoff that starts at once and waits for the probation's end, while the owner streams nothing. It has three costs:

- A handoff would nearly always be open. That stops balancing and idleness, and sends every completion to every server.
- A copy that has caught up no longer supplies rows after two lost disks.
- Each return stops its shards and moves their clients again.

It would buy the rows from 35 or 40 points to 30 in the table above. That was too little for a protocol change that could not be tested at full size first.

## Three policies at full size

[One run of each build](where-the-time-goes.md#both-builds-on-the-same-hosts) left a question that needs 2 GB of cold rows for each server and 125 separate hosts with real steal time:
**which rule for probations gives the shortest time to `durable` when shards are large?**

| Policy | Rule |
|---|---|
| A | That of the sections above. |
| B | No probation ends early at the limit, and a released machine gets no shards for 30 s. |
| C | Steal time starts no probation. It still counts in the choice of targets and of the leader. |

**A stays. Below the limit the three did not differ, and at the limit A was ahead in five of six comparisons.** That is weak evidence, and these hosts had at most about half the steal time of the run that raised the question.

The leader of an experimental build of `500a49f8` changed the policy by the clock, under the main job's load without its loss of a machine. All periods had one world and the same 125 hosts, of which none was selected.
Times are those to `durable`, in ms and within 1%. A period's first window of 10 s still has the last policy's moves, so the other latencies leave it out. Steal time is a share of the hosts' seconds, by their gateways' reports.
*The worst owner* is the mean, over the seconds, of the highest steal time of a machine with shards, in percent of its cores. Tick gaps are those above 100 ms.

### Below the limit

The periods had 80 s. I had planned fifteen, but the mean number of machines on probation was only 5 to 12, for a limit of 16. So A and B hardly differed in their rules, and I stopped after twelve.

| Period | Steal time of 0.8 cores; of 1.6, % | The worst owner | Full snapshot, % | Median | p99: first; median; worst window | Tick gaps | Probations; exchanges | Shards moved | Misses |
|---|---|---|---|---|---|---|---|---|---|
| 1: A | 8.9; 3.5 | 30 | 0 | 136 | 253; 263; 341 | 17 | 14; 0 | 205 | 52,600 |
| 2: B | 10.5; 5.2 | 29 | 0 | 128 | 417; 243; 309 | 28 | 6; 0 | 85 | 18,200 |
| 3: C | 9.2; 3.2 | 26 | 0 | 118 | 274; 220; 302 | 9 | 1; 0 | 26 | 4,500 |
| 4: B | 6.7; 1.9 | 25 | 91 | 153 | 385; 377; 489 | 30 | 10; 0 | 59 | 14,600 |
| 5: C | 8.5; 3.8 | 28 | 100 | 160 | 285; 334; 540 | 57 | 3; 0 | 40 | 11,700 |
| 6: A | 7.8; 3.9 | 24 | 100 | 150 | 315; 315; 530 | 39 | 9; 0 | 19 | 7,300 |
| 7: C | 9.2; 3.5 | 30 | 41 | 131 | 499; 279; 334 | 32 | 2; 0 | 53 | 8,900 |
| 8: A | 8.4; 3.4 | 28 | 0 | 126 | 285; 248; 370 | 18 | 6; 0 | 106 | 23,200 |
| 9: B | 5.7; 1.7 | 26 | 0 | 116 | 253; 238; 263 | 4 | 2; 0 | 53 | 7,600 |
| 10: A | 5.0; 1.7 | 24 | 0 | 114 | 229; 243; 285 | 5 | 5; 0 | 49 | 2,400 |
| 11: C | 4.9; 2.4 | 27 | 0 | 114 | 224; 243; 434 | 24 | 3; 0 | 54 | 11,500 |
| 12: B | 6.8; 2.7 | 24 | 0 | 111 | 348; 253; 479 | 13 | 6; 0 | 120 | 16,900 |
| **Mean of A** | 7.5; 3.1 | 26 | 25 | 131 | 270; 267; 381 | 20 | 8; 0 | 95 | 21,400 |
| **Mean of B** | 7.4; 2.9 | 26 | 23 | 127 | 350; 278; 385 | 19 | 6; 0 | 79 | 14,300 |
| **Mean of C** | 7.9; 3.2 | 28 | 35 | 130 | 320; 269; 403 | 30 | 2; 0 | 43 | 9,200 |

A least-squares fit of the windows' logarithms, with the mean steal time and the full snapshot as further terms, gives B 1.02 times A's p99 (0.92 to 1.12), and C 1.02 times (0.88 to 1.17).
The ranges are two standard errors of a jackknife over the periods. The full snapshot costs a factor of 1.33. A's first period also emptied the first machines, which then stayed spares.

**Short periods flatter C,** since it inherits the machines that steal time has emptied. By mistake C then ran for four minutes: the managers, restarted for the next part, could not find their schedule.
Its worst owner rose from 28 to 42 points, its median windows were slower than any period's without a full snapshot, and it moved as many shards a minute as A had. This is one stretch, with another leader. The rows have 50 s.

| Period | Steal time of 0.8 cores; of 1.6, % | The worst owner | Full snapshot, % | Median | p99: first; median; worst window | Tick gaps | Probations; exchanges | Shards moved | Misses |
|---|---|---|---|---|---|---|---|---|---|
| 1: C | 7.8; 3.6 | 45 | 0 | 133 | 274; 306; 499 | 26 | 2; 0 | 51 | 6,100 |
| 2: C | 8.8; 5.0 | 44 | 0 | 133 | 434; 283; 385 | 20 | 2; 0 | 45 | 7,500 |
| 3: C | 8.4; 2.1 | 40 | 0 | 150 | 392; 332; 362 | 17 | 4; 0 | 85 | 11,100 |
| 4: C | 6.7; 1.3 | 40 | 0 | 144 | 274; 399; 551 | 17 | 3; 0 | 65 | 15,100 |

The 40 s before those rows had the change of the leader, and windows of 212 to 462 ms. The whole run of 1,200 s had a main number of **549 ms**, a median of 131 ms, and **359 tick gaps** of up to 277 ms, so it is **invalid**.
It broke no other rule, and all 100.8 million actions became durable. The full snapshot took about 266 s. The report names one load host as a limit at 670 and 720 s.

### At the limit

A second run lowered the limit to 4 machines, so that more were slow than could be empty, as in the run of `1cc75bad`. The periods had 40 s. The 90 s before them had a change of the leader,
the new limit and the start of a full snapshot, with windows of 279 to 822 ms.

| Period | Steal time of 0.8 cores; of 1.6, % | The worst owner | Full snapshot, % | Median | p99: first; median; worst window | Tick gaps | Probations; exchanges | Shards moved | Misses |
|---|---|---|---|---|---|---|---|---|---|
| 1: A | 10.4; 3.9 | 43 | 100 | 268 | 715; 597; 715 | 68 | 11; 11 | 13 | 2,000 |
| 2: B | 9.6; 5.1 | 50 | 100 | 442 | 822; 891; 909 | 143 | 0; 0 | 0 | 0 |
| 3: C | 6.9; 4.1 | 34 | 100 | 199 | 839; 425; 425 | 20 | 2; 2 | 40 | 9,400 |
| 4: B | 8.9; 4.0 | 45 | 100 | 248 | 647; 540; 744 | 31 | 0; 0 | 0 | 0 |
| 5: C | 7.0; 3.2 | 42 | 100 | 215 | 927; 470; 489 | 19 | 1; 0 | 19 | 4,200 |
| 6: A | 7.1; 2.5 | 28 | 75 | 147 | 479; 321; 519 | 11 | 8; 8 | 9 | 600 |
| 7: C | 6.3; 1.8 | 40 | 0 | 136 | 489; 355; 362 | 3 | 2; 2 | 80 | 2,100 |
| 8: A | 4.4; 0.9 | 27 | 0 | 131 | 238; 258; 263 | 2 | 6; 6 | 69 | 5,600 |
| 9: B | 6.5; 2.7 | 38 | 0 | 147 | 268; 279; 285 | 10 | 0; 0 | 11 | 0 |
| **Mean of A** | 7.3; 2.4 | 33 | 58 | 182 | 477; 392; 499 | 27 | 8; 8 | 30 | 2,700 |
| **Mean of B** | 8.4; 3.9 | 44 | 67 | 279 | 579; 570; 646 | 61 | 0; 0 | 4 | 0 |
| **Mean of C** | 6.7; 3.1 | 38 | 67 | 183 | 752; 417; 425 | 14 | 2; 1 | 46 | 5,200 |

In each group of three periods, A's median window was shorter than B's, and A had fewer tick gaps. Against C it lost the first group, in which it had 1.5 times the steal time, and won the others.
But steal time fell during the run, and the fit cannot separate the policies: 1.23 for B (0.74 to 2.05), and 0.96 for C (0.63 to 1.45). The fit may understate a policy's effect, since a host with shards asks for more CPU time, and so shows more steal time.
This run has no history check, since the merging host lacked its workload file. Some disks were low on space from the second period on.

### Why A

- B moves the fewest shards because it leaves them on slow hosts. Its worst owner had 38 to 50 points at the limit.
- C saves no moves for long. Lateness finds the slow hosts too, only later.
- My guess that each exchange moves 4 GB was wrong here. A's 25 exchanges came with 91 moved shards, and C's 5 probations with 139. The same few machines took turns, and got few shards or none in between, since evacuations avoid hosts with steal time.

**Still open:** with a fifth of the hosts slow, few good targets remain, and a probation moved 12 shards. Nothing here reproduces that. `051e3d73` did not run, so a regression from another change is not ruled out either.
Each turn also counts as a repeat, so such a machine's probation soon lasts an hour. It yields at the limit, but otherwise stays empty for that long.
