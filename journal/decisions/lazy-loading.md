# Running a shard before its cold rows have loaded

## The problem

A failover, a drain and a cold start each read whole shards. In a crash on five servers of 2 GB, the logs gave 540 of the 627 ms until
play resumed to the load. The rows that the engine itself needs are under 1% of the bytes. [restore.md](restore.md) had rejected
rows on demand, because a handler reads synchronously and the archive had no index. Paged layers removed the second reason. The first
stands, so work waits *before* it starts.

## The invariant

Nothing reads or writes the cold rows of a nonresident object. They are therefore equal in every complete snapshot from the one that
was loaded, and three things follow.

- A miss asks for the newest complete snapshot. No snapshot is pinned, and compaction goes on.
- Rows are installed without a journal entry, so a rollback keeps them and needs no case of its own.
- The old owner's table stays valid for exactly the objects that the new owner lacks, however many snapshots complete.

## Options

| Question | Options | Choice |
|---|---|---|
| Where is residency recorded? | A flag in each object; a set in the shard | The set. An undo recreates objects, which would have to restore the flag, and the stream needs the ids in order. An empty set costs one comparison. |
| What does the stream carry? | Raw pages and deltas that the server merges; rows that the store has merged | Merged rows in the order of ids, so each block can be installed when it arrives. A miss is the same query with a list of ids. |
| Where does a message wait? | A suspended row of its object; the inbox | The inbox, which every cut already saves. A row would cost a tick of latency. |
| What does a waiting tick handler do? | The queue of deferred tasks; the row of missed ticks | The row, which migrations already use, and which survives a second failure. |
| Are all handoffs lazy? | All; only evacuations | Only evacuations. A balancing move has time, and then costs no miss. |
| What is the old owner's copy for? | A rollback returns the shard to it; it supplies rows | It supplies rows. After one more snapshot, a return would lose durable actions. |
| When is that copy freed? | A field of the directive; a message for each holder | The message. A directive that changes goes to every server at once, and one slow shard would hold all copies. |

A handoff's last cut waits until its source is resident. Otherwise the rows could be spread over three servers.
A source on probation is [exempt](../bugs/servers-and-transport/evacuation-waits-for-cold-rows.md).

## Results

`lazy-slice` on a quiet 32-core machine, alternating runs. The old build's runs were ended by the script's timeout of 95 s before their
reports, so its figures are from the logs. Its resume after a crash had been 453 to 507 ms on the same workload.

| | 7758c1f5 | Lazy |
|---|---|---|
| From the rollback until the world runs, ms | 346 / 351 / 350 | 43 / 44 / 38 |
| Resume after the crash, ms | | 138 / 127 / 108 |
| A drain, until the server owns nothing, s | 8.0 / over 10 / 8.5 | 0.87 / 0.66 / 0.82 |
| The same, until the targets are resident, s | | 7.4 / 6.9 / 7.1 |
| The preload of a silent machine's shards, ms | 1,153 / 963 / 865 | 109 / 112 / 114 |
| Resume after that loss, ms | | 2,058 / 2,058 / 2,074 |
| Misses; their p99, ms | | 7,845; 8 / 7,928; 9 / 7,768; 8 |

The two builds also differ by other work, paged layers above all. Of the crash's 120 ms, 40 are the load, and about 20
follow the clients' `sync`. The rest was not divided further.

Four times the payload does not lengthen the resume. With three servers of 30,000 objects, in a development build on a busy host, it took
153 / 144 / 209 ms with 17 KB for each object, and 106 / 89 / 204 ms with 68 KB.

With characters of 200 components and 100 items, the gain is smaller, since items are hot. This is `component-slice` reduced to three servers of
50,000 objects, in a development build, with the fixes below, on a busy host:

| | `server.load_lazily=false` | Lazy |
|---|---|---|
| Resume after a crash, ms | 924 / 894 / 688 | 375 / 335 / 294 |
| Until every object is resident, s | | 3.4 / 3.5 / 3.2 |
| Latency of a miss: median; p99, ms | | 8; 37 / 8; 29 / 6; 92 |

More threads for a preload were planned, and not built: a preload now ends 1.5 s before the rollback that needs it.

## What went wrong

- **The stream at a preload's priority.** On a host with a load average of 100, the bulk budget stayed at its minimum of 8 MiB/s, and
  2 GB took 59 s. After a crash no server has a copy for that long. The stream now has a minimum of 32 MiB/s for each store. On the quiet
  machine it took 6.1 to 6.6 s, which is about that minimum.
- **Refused migrations.** The reference game dropped a migration whose object was nonresident. All three runs above were invalid, with
  38, 43 and 39 of 47 migrations. It now sends a message, which waits. The first table is from before that change. A smaller run with 600 migrations a minute was valid after it.
- **Rows that arrive in the middle of a tick.** The tick had passed over an object's first missed tick, and then ran the later ones, so one was
  skipped. A review found it; the simulator's game does not count ticks. Timers had been given the same guard from the start.
- **The simulator would have had almost no misses.** Its players are all connected, so they are prefetched. A plan can now
  delay the stream and turn prefetching off. Each shard also has objects that no action uses, and each receipt is counted in a cold row.
- **Bases of several blocks** let a simulated fault leave each block of a layer on another store. Repair joins only whole layers, so the
  fault now does not go that far.

## What it costs

After a crash or a cold start, the stores hold the only copies of cold rows until the stream ends. Two disks that are lost in those seconds
block the cluster. Before, that window was the load.

[Eviction](row-eviction.md) builds on all of this.

## Standbys

A patch's standby must check every cold value, and used to keep them, which doubled a machine's memory. It now passes a stream of all rows through
the check. Later deltas show which objects have changed a cold component, and only those are read again. Blobs need no second check.

After the activation the old servers are the retained copies. Two streams run at a time, so that they free one shard after another.

The first version kept no cold row. On `customer-slice` the pause of `durable` was then 510 / 232 / 553 ms, and every player's first action was a miss.
A standby now keeps the connected players, and applies each delta to them. The target of an evacuation does the same, since probations caused most misses of a run at full size.
Neither has been timed.

## Pacing the stream on the tick thread

With 200 small rows for each character, a profile showed the tick thread 77% busy during the stream. The commit "Pace the installation of streamed cold
rows" paused 2 ms between steps, or 20 ms while handlers waited. Three servers of 60,000 objects, in a development build at a load average of 60 to 95:

| | Unpaced | Paced |
|---|---|---|
| From `sync` to the resume, ms | 224 / 176 / 252 / 115 / 110 / 225 | 147 / 220 / 130 / 191 / 80 |
| Until every object is resident, s | 1.4 | 3.2 to 5.8 |

Loading every row first had 92 / 42 ms. The gain is within the noise, and the time without a copy triples, so the next commit removes it.

## The payload's size and the resume

Items are hot, so they lengthen the resume. The payload does not: three servers of 10,000 objects resumed after 55 / 50 / 51 ms with 17 KB for each
object, and after 55 / 56 / 104 ms with 68 KB. That was a development build on a busy host, and the last run was not valid.
Three more with 68 KB, at twice the host's load, took 261 / 145 / 61 ms.

## Eviction, components and large servers

Commit `987ce87b` on a quiet 32-core machine, in a `quick` build. **Each column is one run**, and each was valid.

| | Eviction: 20 GB of rows, and limits of 5.1 GB in all | Characters with 200 components and 100 items | 16 servers of 2 GB on 4 machines |
|---|---|---|---|
| Main number, ms | 36 | 32 | 71 |
| Resume after a crash, ms | 153 | 263 | |
| Resume after all nodes were killed for 0.1 s, with a warm page cache, ms | | 1,128 | |
| Resume after a silent machine loss, with a timeout of 2,000 ms | | | 2,146 |
| A drain of a machine of 8 GB: until it owns nothing, s | | | 1.2 |
| Until every object is resident, s | | 9.0 | 12.8 |
| Misses | 96,127 | 27,220 | 21,737 |
| Their median; p99, ms | 2; 7 | 5; 35 | 5; 37 |
| Longest tick gap, ms | 53 | 94 | 73 |
| Peak memory of all nodes, GiB | 9.5 | 14.9 | 45.4 |

```sh
bench() { worldcut bench "$@" --set transport.mode=relay; }
bench workloads/eviction-slice.toml --set server.max_resident_bytes=510000000 --set duration_s=30
bench workloads/component-slice.toml --set warmup_s=4 --set duration_s=30 \
  --set 'event=[{at_s=2,kind="kill",target="server:1"},{at_s=21,kind="kill",target="all",duration_s=0.1}]'
bench workloads/lazy-slice.toml --set cluster.machines=4 --set cluster.servers=16 --set world.objects=1920000 \
  --set load.tick_cpu_ms=10 --set duration_s=40 \
  --set 'event=[{at_s=2,kind="drain",target="machine:3"},{at_s=24,kind="power_loss",target="machine:2"}]'
```

Items are hot, so they lengthen the resume. The payload [hardly does](#the-payloads-size-and-the-resume).
