# Planning replicas against capacity

## The problem

On 63 hosts with half-full disks, one machine and then a zone of 21 were cut off. Nearly every shard still had two replicas, yet saving stopped for good.
Free space was only a preference of the leader, and it ignored the copies that the same plan had assigned, so six stores got 51 of the 63 replacements.
A copy could use the same space as a delta. A store that filled was then replaced in all its groups, which filled the next ones.

## Options

| Question | Options | Choice |
|---|---|---|
| Who enforces a limit | The leader; the store; both | Both. The leader's sizes are estimates and up to 200 ms old. A store alone can refuse a copy, but cannot send it elsewhere, and the deltas of a stopped copy keep arriving. |
| The limit of third replicas | 66%, where periodic snapshots start to go; 80%; 89%, as for deltas | 80%. Half-full disks reach 75% without a zone, so 66% would leave a third of the groups at two replicas to save old snapshots. |
| A third replica that does not fit | Keep the dead member; a group of two stores | Both occur: the dead member stays until it has a successor, and a cancelled copy leaves two. The quorum is two in either case. |
| A full store | Replace it everywhere; move as few groups as possible | Enough to reach two thirds. It counts as failed after two minutes, since a file that was written on a larger disk may be impossible to compact. |
| How a store learns a copy's class | Infer it from stalled snapshots; a field of the placement; an advisory message | A message. A stall unpaced all copies at once, and a change of groups restarted its 2 s timer. The class changes too often for Raft. |
| Whether a zone's risk is a warning | In `warnings`; a field of its own | Its own field. A cluster with two racks would otherwise never be free of warnings. |

## What the first design missed

- **Release waited for a snapshot, and the snapshot for the release.** A retiring store was forgotten only after a later snapshot had completed, which full disks prevent.
  Stores now report the lowest and highest reachable epoch of each group. A low store is released once a quorum has reached its highest, so no open snapshot loses a copy that it has counted.
- **With every disk full, every copy had the quorum's class,** since no member could write, and so none was cancelled. A copy is now optional whenever two other members have the data.
- **Growth after a repair.** Third replicas that fitted can leave too little space an hour later. Above 83%, a store gives up those beyond its share.
- **The first simulator disks wrote 1 MB/s,** below the bulk budget's minimum, so the scenarios failed before any fault. That exposed [duplicate bases](../bugs/store/repair-duplicates-first-bases.md).
- **A cold start knew no sizes,** since only running servers report them. The stores' sizes are compressed and include old snapshots, so they bound nothing.
  The catalog now has each shard's memory, updated when one drifts by an eighth. The estimate is about 12% high, so it never keeps a shard from its last owner.
- **Groups stayed in two zones for ten minutes** if every store of the third had been full, although their disks had been enlarged. One of 16 simulated seeds showed it.
- **`status` briefly reported a missing replica after any change of groups,** if a third store trailed by one snapshot. That failed another seed.

## Results

Nine simulated machines lost a zone and a machine in either order, 0 to 24 s apart, on disks that were 46 to 64% full. In 40 seeds each loss cost one rollback, no disk filled,
and no other pause of saving filled a window of 750 ms. In the committed seeds the next snapshot completed 1.9 to 2.4 s after a loss, with groups of 400 kB.

On real processes, nine stores that were 62% full kept saving without a rack, and 14 changes of groups filled no disk.

## Costs

Half-full disks pass two thirds during a zone's outage, so the oldest periodic snapshots are removed. A store above 80% repairs no retained snapshot unless a quorum lacks the newest one.
A full snapshot that does not fit waits instead of filling the disks.

## Measured on zones-slice

Alternating runs on a quiet 32-core machine, in the `quick` profile and with ample disk space, all valid. The benchmark did not yet give survivors more game logic.

| | 7758c1f5 | d5b45b11 |
|---|---|---|
| Main number, ms | 47 / 41 / 350 | 38 / 42 / 46 |
| `durable` again after the zone's loss, s | 2.2 / 4.2 / 4.1 | 2.1 / 2.1 / 3.0 |

## Tick gaps on zones-slice

Once survivors inherited game logic with their shards, three runs at `ec8a11af` had gaps of 112, 102 and 117 ms. The machine's cores had waited 53 to 158 s in all for their host.
With 0.5 s of that in each run, `775e1f2c`, which changed nothing on that path, had 92, 83 and 91 ms, and the control 51 to 54. So the host's stalls made the runs invalid, but the
engine leaves them only 8 to 17 ms.

I had suspected an uneven failover. Every zone of this workload costs the same, and a failover assigns equal numbers of shards, so five survivors have 14 or 15 each: 37.5 ms of logic
in each tick. Under a backlog the scheduler gives queued work as much time as the tick has had, which makes 75 ms, and an eighth beyond that. That would explain the figures,
but only in part. At `732a84c0` one of three runs on a quiet host had 105 ms, of which 36 were CPU time outside handlers, just after the zone's rollback.

A log of each long tick showed three causes. The polls between a tick's steps, which receive and install cold rows then, were missing from the planned gap. Streams of cold rows
went on when other work had to wait. And the first tick of a run has no predecessor, so it planned for no remaining work. These are the longest gaps within 1.5 s of the rollback, in ms,
with the losses 21 s apart, in real-time priority on a busy host. The first set has payloads of 8 kB.

| Change | First set | Second set | Resume in both, s |
|---|---|---|---|
| None | 99 / 76 / 83 | 99 / 73 / 82 | 2.2 / 2.1 / 2.2; 2.9 / 2.2 / 2.3 |
| The plan includes the polls | 85 | | 2.6 |
| Streams wait in a long tick | 83 | 82 / 80 / 99 | 2.3; 2.2 / 2.1 / 2.3 |
| A first tick is taken to need a whole period | 83 | | 2.4 |
| All three, as kept | 91 / 70 / 80 | 76 / 80 / 77 | 3.0 / 2.2 / 2.6; 2.4 / 2.2 / 2.3 |

No change shows a gain alone, and the host's noise is as large as their sum: runs of each variant were invalid for stalls at other times. The backlog after such a rollback drains more slowly,
which the first set shows in the resume. The profile also had 2% of the tick thread in `is_chain_broken`, which ran for each part and not once for each group.

## On half-full disks

Each store had its own tmpfs, half full at the start. These are single runs of a development build, with a quarter of the objects and an eighth of the players, at a load average of 50 to 120.
All three were invalid for tick gaps or tick rates on that host, and broke no other rule.

| Losses, 30 s apart | Rollbacks | `durable` again, s | The window after each rollback's, ms | Fullest disk |
|---|---|---|---|---|
| A machine, then a zone | 2 | 2.3, 5.2 | 252, 122 | 80% |
| A zone, then a machine | 2 | 2.5, 4.8 | 150, 51 | 80% |
| A zone, which returns with stale disks | 1 | 2.2 | 126 | 67% |

The second loss came while the disks still grew from the first repair, so some groups had to copy a quorum first.
