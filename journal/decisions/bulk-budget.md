# One budget for bulk work

## A regression

Pacing tools' reads like any other bytes added about 22 s to the check of a shortened `local-250`, in three runs of three. Their bytes now count a thirty-second.

## Problem

On 64 machines of 4 cores, with four servers each, a full snapshot of 30 million objects raised the p99 to `durable` to 2.9 s, and a repair
raised it to 420-470 ms. Until `4fed280`, five pacers acted alone: the rewrite's, the repair's ramp, the scrubber's rate, compaction's duty cycle and the throttle for a
slow log. Only the first saw ticks, and none saw the machine at the other end. Preloads and backups had none.

## The minimum

2 GB in five minutes is 6.7 MB/s of rows for each server. With four servers, a compression of 2 and three replicas, a host sends about 40 MB/s and
writes as much. No controller can go below that. The old floor of 8 MiB/s was about this rate, but it applied to a server of any size, so
servers of 150 MB paid over ten times what the deadline needs. The floor is now the server's size divided by 240 s.
**At 2 GB it is therefore unchanged**, and such a host gains only from the rate staying at the floor.

## Options

None but the chosen ones was built.

| Question | Options | Choice |
|---|---|---|
| Who keeps the budget | Shared memory; the leader; the machine's store | The store. The simulator runs it, containers need nothing in common, and all bulk work passes a store anyway. |
| How a store slows a remote writer | Late acknowledgements; grants | Grants. A late acknowledgement causes a retransmission after 250 ms. A grant is a rate, so losing or repeating it is harmless. |
| The baseline | LEDBAT's minimum over ten minutes; a mean that rises only at low rates | The mean. After an idle world gets its players, the minimum would report congestion for ten minutes. |
| Compaction's minimum | Fixed; proportional to the backlog; doubling with the backlog's age | Doubling. A burst that saturates the disk has a large backlog exactly when the log needs the disk ([archive.md](archive.md)). |

The delay targets and weights are estimates, and were not tuned.

## Mistakes

- The baseline first rose only at exactly the minimum rate. In the model of `bulk/tests.rs`, a lasting foreign delay then left the rate just above
  the minimum: too high to learn, and too close to the target to grow. It now rises up to twice the minimum.
- No handoff started during a full snapshot. With one that lasts minutes, a slow machine would have kept its shards for as long. Moves off a server
  that must be emptied now go ahead, and the target rewrites the shard.

## Jitter keeps the rate at its minimum

On six real hosts, a full snapshot ran at its floor even without players. The probable cause is that one noisy period halves the rate, growth is at most 20%, and above 8 MiB/s a
baseline can only fall. In a model with exponential jitter on each signal and no congestion at all, the median rate in MiB/s was:

| Mean jitter, as a fraction of each target | 0.2 | 0.3 | 0.4 | 0.6 |
|---|---|---|---|---|
| As built | 8,192 | 2,195 | 9 | 5 |
| With the lower congestion of two periods | 8,192 | 8,192 | 7,023 | 13 |

That filter was not adopted. The same run had a p99 of 243 ms during the full snapshot, and a higher rate needs a measurement on real hosts.

On 125 hosts, the archive grew by 66 GB in each 20 s of a full snapshot, with players and after they had left. That is the floor: 790 GB in 240 s.
Even the floor raised the median to `durable` from about 300 ms to 400–600 ms, so **the targets under load stay**. While no gateway has a connection,
they are now four times as high, and 400 ms for a snapshot. Lifting the pacing altogether was rejected: such a world still ticks, and a saturated host can be
declared failed. The new targets are estimates, and were tested only on the model.

That run's stores wrote 1.54 GB/s on average, for 55 MB/s of changes. The suspects were replica moves and compaction. But the full snapshot wrote 3.3 GB/s to
its three replicas for 130 of the 330 s, which is 1.3 GB/s. Repair wrote 0.05 GB/s. The remaining 0.2 GB/s is three replicas of the deltas, and their compaction.

## Costs

A full snapshot of a small world on a busy cluster can take four minutes where it took 20 s, so a rollback abandons it more often. A repair on a busy
machine can stay at 4 MiB/s, which lengthens the time with two copies.

## Measurements on one busy machine

Eight servers with 76 MB each ran on four cores that other work used too, at a load average of 40 to 64. The figures are the p99 to `durable` in ms, for
each 10 s. A full snapshot started at 20 s. The runs alternated, and the disk filled up during the second pair.

| Pair | Five pacers | One budget |
|---|---|---|
| 1 | 50, 155, 227, 307 | 215, 207, 293, 277 |
| 2 | 260, 227, 19,218, 16,392 | 1,001, 1,288, 1,534, 1,640; not valid, with a tick gap of 131 ms |

The first two windows differ too much for this to show a gain or a loss. The last run took 166 s instead of about 60, which fits a full snapshot that
stayed at its floor.

## The rates and weights in use

Each machine has one rate for its bulk work, which its store adjusts four times a second. The rate starts at 4 MiB/s and at
most doubles each second. It falls when a mean delay exceeds its usual value by 2 ms for the tick thread's wait for a core in
each tick, 5 ms for the start of a tick or a transport queue, 20 ms for a log sync, or 25 ms for a snapshot.
Without clients, those targets are 8, 20, 80 and 400 ms.
The kinds of work that are under way share it by weight.

| Work | Weight | At least | At most | Not paced |
|---|---|---|---|---|
| Repair, at the source and at the target | 8 | 4 MiB/s, or what its [deadline](replica-layout.md#a-deadline) needs | `store.repair_bytes_per_s` | If it restores a quorum. Others only while no snapshot completes, and neither a load nor a quorum waits for the store. |
| Reading the [cold rows](../../docs/loading.md) of a shard that runs | 8 | 32 MiB/s | | For a miss, for the rewrite of a lost shard, or in an idle world |
| Reading a shard that is about to move | 4 | 8 MiB/s | | Off a slow or silent machine, when a cut waits for it, or in an idle world |
| Backups, `export`, `verify`, `diff` | 2 | 8 MiB/s, where 32 bytes that they read count as one | | In an idle world |
| `snapshot create --full`, at the server and at each store | 2 | Enough to end in 4 minutes, and 0.5 MiB/s for each server | `snapshot.rewrite_mib_per_s` | When snapshots wait for a base |
| Compaction | 2 | 4 MiB/s, doubled for each `store.segment_age_ms` in which several logs wait | | On a disk that is over 80% full, or with logs that exceed the other files by 8 times `store.segment_bytes` |
| Scrubbing | 1 | 1 MiB/s | `store.scrub_bytes_per_s` | |

A setting overrides a higher minimum. While compaction is behind, the archive can be twice its usual size, and a restore
reads more deltas. Machines that share a host each have a budget, and react to the same delays.

During a full snapshot, a shard that moves is rewritten once, and gets 20 s if it arrives late.
