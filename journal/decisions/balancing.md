# Balancing shards and replicas

## Problem

A hot server should come within twice the median tick time, and a restarted or new server should take its
share. But every handoff stops its shards for a snapshot, and the load is wall time that a busy host distorts.

## Shards

The rule is a threshold with hysteresis, and then greedy moves: each takes the shard that leaves the lowest
peak on the source and the least loaded target. So a shard that is too hot by itself stays, and its neighbors
leave. A global optimizer was not tried: it would move shards in an even world, and the map's locality is
worth keeping. The constants (1.5 and 1.15 times the median, three samples) are a first guess that held; they
were not tuned.

One run of `hotspot.toml`, scaled to 12 servers, 60,000 objects and 100,000 messages/s with 60% of them to one
server, a development build, at a load average near 100 on 32 cores:

| | Hot server's busy fraction | Median |
|---|---|---|
| Before | 0.23 to 0.25 | 0.14 to 0.15 |
| After two handoffs of three shards, 5 s apart | 0.12 to 0.14 | 0.13 to 0.14 |

Each handoff took about 100 ms from preload to commit. The median then swung between 0.11 and 0.29 with the
host's load for 35 s, and nothing else moved. The hot server was only 1.6 times the median, so this run shows
stability more than speed.

### The full workload

`hotspot.toml` unchanged, release builds, one run each on a 32-core machine that other work also used. The ratio is the
busiest server's busy fraction over the median, from `status` every 3 s. All three runs were valid, without a rollback.

| Commit | Balancer | Main number | Highest ratio | Ratio in the last 20 s of load | Shards moved |
|---|---|---|---|---|---|
| `c3d676a` | On | 174 ms | 2.26, in one sample; the next highest was 1.90 | 1.3 to 1.9 | 14 |
| `dbbfc06` | On | 115 ms | 1.71 | 1.4 to 1.7 | 15 |
| `dbbfc06` | Off | 125 ms | 3.65 | 2.7 to 3.7 | 0 |

The workload keeps sending players to whichever zones the hot server has, so its load grows until the end, and the
balancer takes shards from it every 7 to 12 s. No zone was split.

### Moves on noise

With servers 5% busy, that rule moved shards every second or two after the rollback of a 1,000-server run, and 13
shards of 260 MB in 30 s in another. It asked only for 0.05 above the median in three samples, which is within the
noise of a host whose processor is stolen, and among 1,000 servers one is always unlucky. A server must now also be
over 20% busy, in five samples. That floor is twice the 10% that the hotspot workload's game logic takes, so it
cannot keep a hot server above twice the median there. Empty servers no longer count toward the median.

## Refilling

Two versions were wrong.

1. Only servers with no shards were refilled. A server that restarted in time for its own rollback got an even
   share of the lost shards, two of its four, and stayed there. It now joins empty, and any server with few
   shards *and* little load is refilled. The load condition keeps the refill from undoing the balancer.
2. A refill ran until the counts were even. When two servers of a machine rejoined 90 ms apart, the first took
   18 shards instead of 16, two of them from elsewhere on the map. The mean now counts servers that have only
   just joined.

## Replica groups

Groups are consecutive triples on a ring of machines in rack order, so each store is in exactly three and a
server's first replica is local. Other numbers of groups were not measured.

Replacing a working store directly would leave two whole replicas until the copy ends, and any slow disk
would then delay snapshots. So its successor joins as a fourth member first. A failed store is replaced
directly, since it contributes nothing.

A test expected equal loads after a store returned to five machines in racks of two, two and one. That cannot
hold: rack diversity comes first, and the lone rack's store is then in more groups.

## The rules for moving shards

Whole shards move through the archive, without a rollback. The target preloads a snapshot while the source
runs the shard, and catches up on newer ones until it is at most 16 epochs behind, or a pass no longer halves that.
The shard then stops from one cut until that snapshot is complete and the target has the rest. In a drain, a removal or a
probation the target loads [only hot rows](../../docs/loading.md) before it takes over, and the source must have every row.

A drain, a removal or a probation starts at once, beside up to 15 others, and cancels the moves that only balance. Those bring a server
up to 512 MiB of shards at a time, or one larger shard, and any further ones 5 s later.

No move or failover gives a machine a shard for which it lacks the memory: 1.25 times the live bytes, and 1 KiB for each object. The limit is
the available memory of the host or of its gateway's control group, less the moves under way. A drain then waits, and `status` warns
`the other servers lack memory`. A leader knows only the sizes that servers have reported to it, so a cold start is not checked.

| Reason | Rule |
|---|---|
| Drain, removal | Every shard goes to the server with the fewest. |
| [Probation](../../docs/manager.md#probation) | The shards go to as many servers as possible. |
| Refill | A server with no shards, or with under 70% of the usual count and load, is filled to the mean count. It gets its initial shards first. |
| Tick time | A server that is over 20% busy and above 1.5 times the median, in five samples a second apart, is relieved down to 1.15 times. |
| Memory | A server that holds over 1.5 times the median of live bytes, and 256 MiB more than it, is relieved in the same way, but only onto servers that are not busy. |

A server whose loss has caused a rollback within ten minutes gets no shards for `T` / 2 after a heartbeat that is 150 ms late, nor while two were in the last 20 s.
That does not apply if half of the servers are as late.

`manager.balance=false` turns off the rules for tick time and memory. If a shard is too hot by itself and its zone cannot be split,
the others move away from it.

## Thresholds

No move or failover gives a machine a shard for which it lacks the memory: 1.25 times the live bytes, and 1 KiB for each object. The limit is
the available memory of the host or of its gateway's control group. A drain then waits, and `status` warns
`the other servers lack memory`. A cold start uses the sizes in the catalog. There, a shard that fits nowhere returns to its last owner, if that runs.

| The balancer moves shards | If that server |
|---|---|
| To a server | Has none, or under 70% of the usual count and load |
| Off a server, for its count | Has over 1.2 times the mean count, and another is below the mean and has the time |
| Off a server, for tick time | Is over 20% busy, and above 1.5 times the median for 5 s |
| Off a server, for memory | Holds over 1.5 times the median of live bytes, and 256 MiB more than it |

`manager.balance=false` turns off the last two rules. If a shard is too busy by itself and its zone cannot be split,
the others move away from it.

## When replicas move

| Event | Response |
|---|---|
| A store is down or failing for 5 `T`, or for `T` if its group has lost its quorum | A store of a machine outside the group replaces it. If it returns before that has finished, it takes its groups back. |
| A disk is slow or has errors for 15 `T` in all | Its replicas move to [healthier disks](disk-scores.md), if there are any. |
| No running store has the newest snapshot of some shards for `T` | Their servers write them again from memory. |
| A store's disk is full | Other stores take over enough groups to bring it down to two thirds. |
| A store is added | It takes replicas from the stores with the most groups. |
| Two stores of a group share a rack, or are on machines that are on [probation](../../docs/manager.md#probation) | Another store replaces one of them. |
| Machines are drained | Every group keeps two members on the other machines. |
| A machine is removed | Each successor copies the data before the old store leaves. The command and `status` name any failed store that this waits for. |

A replaced store keeps its data, and serves reads, until all the group's stores hold everything that it may have.
