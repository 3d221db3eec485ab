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

The leader of an experimental build changes the policy every 80 s, five times each, during one run of the main job's load on one world. No host is selected.
