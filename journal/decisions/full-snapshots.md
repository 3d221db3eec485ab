# Tick gaps during a full snapshot

## The problem

Every large run broke the limit of 100 ms during its full snapshot. Earlier changes treated that as a shortage of CPU time: a lower rate, thread
priorities, and no huge pages ([real-machines.md](real-machines.md)). `peak-250` on 64 machines still had 27 gaps of up to 160 ms.

## The cause

Sorting the warnings of all servers by time showed it. 26 of the 27 gaps fell within 0.21 s, on about 20 hosts, 6.2 s after the rewrite began.
Another run had 33 within 0.4 s, also after 6.2 s. So the cause was a counter that grows equally on every server, and no host's scheduler.

Until `78b4266`, one cut started the scans of all of a server's shards, which were then written one after another. A scan copies each object's rows before their
first change, into one vector. All those vectors grew at the same rate and so doubled together, and each doubling copied megabytes into fresh memory
on the tick thread. The customer's run probably had the same fault: its gaps clustered 10 to 17 s after the start.

## Options

| Option | Verdict |
|---|---|
| Reserve each vector at the start | Not built. The rows are still copied and their memory touched, for minutes in the last shard. |
| **Chunks of 256 rows** | Chosen. No step is long. |
| **One scan at a time, each from its own cut** | Chosen. A base may end at any epoch, since deltas lead on from it. Only one shard has copies and the slow write path. |
| Each scan requests its cut | Written first, and never run. Requested cuts bypass pacing, and 250 servers would make 2,000. |
| Request a cut after waiting 500 ms | It delayed full snapshots at a long interval, which a test showed. With rare cuts, one now starts all scans at once, as before. |

Twelve servers with the load of `peak-250`, on one machine; both builds ran at once. The two changes were not timed apart.

| One server | Before | After |
|---|---|---|
| The tick thread's page faults in the worst second; in the worst 100 ms | 3,463; 1,330 | 24; 23 |
| Growth of resident memory in 18 s | 51 MB | 5 MB |

Two runs on virtual machines of 4 cores followed, with other changes too. Both were valid, and their longest gap was 74 ms.

| Run | p99 to `durable` before the faults, ms | During the full snapshot |
|---|---|---|
| A quarter of `peak-250`, 16 machines | 196 to 228 | 239, 225, 222 |
| A tenth of `customer.toml`, 13 machines | 83 to 119 | At most 188 |

## Naming the cause of a gap

Each tick reads its thread's `schedstat` and `stat`, and the booster thread measures its own timer's delay. A separate sentinel thread would have
doubled the wake-ups, and one for each host would need its clock matched with the servers'. The booster misses the part of a stall that precedes its
next wake-up, up to 50 ms, but so does the tick. In the first run with it, the seven gaps in the logs of about 100 machines each had a stall of 73 to 98 ms.

## Only idle CPU time

A tick that waits for a core in its middle still starts on time, so the bulk budget did not see it. With three 2-core hosts of 2 GB each, no real-time
priority, and a process that took about half a core of each, a store received 66 to 74 MB/s, and the tick thread's wait for a core rose from 85 to 200 ms
in each second. That wait is now a signal, with a target of 2 ms for each tick. The target is an estimate.

With the signal, stores stayed at their floor of 13 MB/s in two runs. **That shows no gain:** other work on the machine made the tick thread wait for
400 ms in each second even before the snapshot, and all three runs had gaps above 100 ms. Hosts of 2 cores without real-time priority remain unverified.

## Shards that move

On 125 hosts, probation moved about 18 shards every 10 to 20 s, and a full snapshot had not finished after 570 s, although the players had left
after 130 s. The code had three causes:

| Cause | Change |
|---|---|
| A target rewrote each shard that it got, even one whose base was already stored. That takes 30 s at the floor, so the moves added work faster than it ended. | Each server remembers the rewritten shards, and tells their next owner. |
| The floor was the server's present size over 240 s. A server that had been emptied and got one shard could take 240 s for it, from its arrival. | The floor is the remaining bytes over the time to one deadline. After that, each shard gets 20 s. |
| The leader waited until no handoff existed. | It waits only while shards change owners, and not for a preload. |

The leader could have collected the rewritten shards instead. A new leader would lose that set, and the targets would still need a message to skip them.
A lost notice costs only a second base. A base that is unfinished when its shard moves still starts again, once the target has all its rows.
