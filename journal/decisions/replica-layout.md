# Many targets for a lost store's repair

## The problem

With one group for each machine, a store was in three groups and shared them with four neighbors. On 63 hosts with 8 GB each, a lost store held 12 GB:
three targets copied 4 GB each at about 20 MB/s, and a minute later a quarter was done. More machines did not help.

## The roofline at that size

Repair starts 10 s after the loss. These are computed from the 20 MB/s that the bulk budget allowed there, and from the default cap of 64 MiB/s.

| Layout | Targets; sources | Largest share | At 20 MB/s | At 64 MiB/s |
|---|---|---|---|---|
| One ring | 3; 4 | 4 GB | 210 s | 70 s |
| **Four groups for each machine** | 12; 11 to 24 | 1 GB | 60 s | 25 s |
| Every other store of the zone | 20; 42 | 0.6 GB | 40 s | 19 s |

So the target of 60 s has no margin at the old rate. That rate may have been the sources', which now supply less each. It was not measured at full size.

## Options

| Option | Verdict |
|---|---|
| Split a group when it loses a store | [Added later](#splits), for the worlds that keep a ring. Open snapshots count replicas by group, so a report for the smaller group would count for shards that have left it. |
| One group for each shard | Not built. A server would make eight times the writes. |
| Four times the groups, on the same ring | Not built. Four sources would still supply everything. |
| **Groups of its own for each machine, with scattered members** | Chosen. A machine's shards were already divided among four groups, so no server writes more, and each group now has the local store. |

Members are chosen greedily: another rack, the fewest groups, then the fewest shared groups. Trying four candidates for the second member balanced no better in a model.
Without racks, separating both the thirds of the host list and its residues modulo 3 gave stores 10 to 16 groups at 13 machines, so the residues count only if 3 divides the machines.
Applying those assumed zones to repairs would send all groups of a store to one target at 12 machines, so repairs ignore them.

## Measurements

Real processes on tmpfs, on one busy machine. The previous release alternated with a development build of this change.

| | Before | After |
|---|---|---|
| Three replicas again: one of 18 stores of 72 MiB is killed, with repair capped at 1 MiB/s | 34.0 / 32.4 / 33.4 s | 15.9 / 16.0 / 16.4 s |
| Saving again: a rack and a further store of 12 are killed, with 384 MiB each and syncs of 15 ms | 6.3 / 9.4 / 6.6 s | 3.3 / 4.1 / 2.9 s |

The first row includes the wait of 10 s, and the second the failure timeout of 2 s. The second also has the quorum's priority and its frames of 8 MiB; they were not timed apart.
At full size, a group that is down to one replica must copy 1 GB: 10 s at 100 MB/s, and twice that where a source or a target has two such groups.

`worldcut-sim scale`, one run each, with the other changes between the two builds:

| Machines | Median round, ms | Leader's cores | Leader's longest step, ms |
|---|---|---|---|
| 63, before and after | 34.2; 34.2 | 0.38; 0.42 | 2.6; 6.3 |
| 500, before and with 2,000 groups | 51; 67 | 0.49; 0.76 | 12; 48 |
| 500, before and with the ring again | 50; 51 | 0.46; 0.46 | 11; 14 |

I had expected groups to be free for the leader. Because of the second row, a cluster that would get over 512 keeps the ring.

## Costs

Of 63 stores, up to 24 instead of 4 share a group with a given one. Two simultaneous losses are therefore up to six times as likely to stop saving, for a quarter of the copy.
Four times as many triples of disks hold all replicas of some shard. `store.groups_per_machine=1` keeps the ring.

## Splits

Existing worlds, and clusters above 128 machines, kept the ring and its three targets. With 250 machines a group has 1 GB, which is 10 + 50 s at 20 MB/s.

| Option | Verdict |
|---|---|
| Scatter such a world after its upgrade | Not built. It moves two thirds of all replicas, and 1,000 groups cost the leader time in every snapshot. |
| Raise the rate of repair to meet the deadline | [Added later](#a-deadline). The budget is what keeps the time to `durable` low meanwhile. |
| **Split a group half a timeout before its store is replaced** | Chosen. It moves nothing, and adds nine groups for each loss. |

The parts have the members of the whole, and the first keeps its index. So an older report is still true, and only two places had to change. The leader ignores
the stores' reports of a split group for the snapshots that were open, and a server regroups its unfinished parts. A split is a placement of its own, so that the
stores report the parts' sizes before the planner chooses successors.

The sources are still the four neighbors, and the inner two are in two of the three groups. Each successor therefore computes one assignment of shards to sources
instead of drawing them. By calculation the busiest source then supplies 7 of the 24 shards, where it supplied 8 on average. Those 875 MB take 44 s at 20 MB/s, so the
gain depends on a source reading faster than a target writes, syncs and reads back. That was not measured on real disks.

In the simulator, which limits a store's writes but not its reads (`zones/group_splits.rs`):

| Case | Ring | Split |
|---|---|---|
| Three replicas again, on 16 machines. The wait is 10 s, and one store copies a group in 8 s. | 19.0 s | 12.0 s |
| The same on 250 machines | | 11.5 s |
| Saving again after the loss of two stores of a group. The wait is 2 s, and one store writes a group in 4 s. | 6.6 s | 3.6 s |

On real processes, the previous release created a world of 16 machines with 17 MiB on each store, and repair was capped at 0.5 MiB/s. Three replicas took 20.8 s
with that release (one run), and 17.3 and 16.8 s after an upgrade. That run also showed that balancing by the number of groups then moved whole groups away from the
neighbors, which had more groups but no more data. A move must now also even out the numbers of shards.

With 250 simulated servers on 63 machines, half-full disks and three zones (`zones/large_cluster.rs`), each loss of a machine or a zone cost one rollback and 1.9 to 2.2 s
without a snapshot, and their return cost none. A shard has 100 kB there, so those times say nothing about loading. The run with a ring found that a group could stay in
two zones for good: the emptiest store of the third had many small groups, the limit on groups rejected it, and no other store was tried.

A store that returns empty takes part in one balancing move at a time, of about 9 s each there. In the run that loses a zone and then a machine, every group spans the zones
after 35 s, but two stores are refilled for about 110 s. That exceeded the test's limit of 90 s. A store that is more than two groups below the mean now copies three at once.
The three runs at that size then pass, two of them within a few seconds of the limit, and one ends later than without the change. So the order of the moves matters more than their number:
a store that gives up a group often takes another one afterwards, and each step waits for the last change to settle.

## A deadline

The 54 s for a ring of 250 machines assumed 20 MB/s, but only 4 MiB/s was guaranteed. A rollback resets the bulk rate to that, and a busy machine can
keep it there: the busiest source would then need 220 s. I had rejected a higher rate above, to protect the time to `durable`. That left the
target to chance.

| Option | Verdict |
|---|---|
| A higher minimum for all repair | Not built. After the loss of a zone every machine repairs for minutes, and each snapshot waits for the slowest. |
| Start sooner than 5 `T` | Not built. It gains under 10 s, and a reboot would cause copies. |
| **The leader sends each target and source the rate that ends the copy within 30 s** | Built, for up to two lost stores. |

By calculation a target then writes at least 8 MB/s with 250 machines, and 33 MB/s with 63, and both end 40 s after the loss. A copy that is ahead
needed no minimum at first; the next section changes that.

In one run of the customer's world on 125 hosts, twelve successors started 10 s after the loss, and the leader released the last group of the lost store 48 s after it.
There is no run at that size without the deadline.

## Copies that replace no lost store

In a run of `customer-zones.toml` on 63 hosts, one host was slow while the world was created, and its store lacked data of seven groups from then on. It did copy,
and so did the fourth members that its probation caused. But only the replacement of a lost store had a minimum rate. The disks of three successors grew by 4 to 6 MB/s more than the median,
which is about the budget's floor. At that rate a group of 1 GB takes four minutes. The stores log no rates, so this is inferred from their sizes.

Now every copy of a base in a group with under three finished replicas has a *nominal rate*: the group's size in 30 s, within the same 40 MiB/s.
It needs no start time, so a change of leader does not affect it, and it does not expire. It ignores the bytes that the target holds, since those include the partial layers of
abandoned fetches. It is not applied if more groups are degraded than two average stores hold, for the same reason that a zone has no deadline.

The same run then lost a machine and, a minute later, a zone. The first snapshot after that took 14 s. I first suspected the seven groups, but their slow store was in the lost zone,
and six of them kept two replicas. The groups that were left with one were five of the lost machine's:

| Groups | Cause | Change |
|---|---|---|
| Two | They had a fourth member, in the zone of the slow store that it was to replace. It took the lost store's position instead, so two members shared a zone. | The lost store gets a successor in its own zone. |
| Three | Their copies were unfinished 20 s after the deadline. | The nominal rate is also the floor of a copy with a deadline. That this was their limit is not shown. |

Neither change has run on real hosts.

## The layout of groups

With 9 to 128 machines,
a new world divides each machine's shards among up to `store.groups_per_machine` groups of their own, which all contain that machine's store.
A store is then in up to twelve groups, and as many other stores share its repair. Other clusters, and worlds from earlier releases, have one group for each machine,
which neighbors share. Just before a store of such a group is replaced, the leader splits the group into up to `store.groups_per_machine`, which each get another successor.
It does not split if the group is smaller than `store.repair_bytes_per_s`, if every store has a copy to make anyway, or beyond 1,024 groups.

The leader projects each store's use from its size and its unfinished copies. It starts a copy only if that fits, and prefers another rack,
then the store with the fewest copies, then the emptiest. The store enforces the same limits. Its capacity is its archive plus the free space.

## When a replica moves

| Event | Response |
|---|---|
| A store is down, or its disk is failing, for 5 `T` | Another store replaces it, if a machine outside the group has one. |
| The same for `T`, and the group has lost its quorum | The same, provided that the world runs or a store with the data is up. |
| A disk is slow (over 500 ms for a write) or has errors, for 15 `T` in all | Its [score](disk-scores.md) marks it as degraded for five to ten minutes. Its replicas move if another member and a successor have under half of that score, and no rack is lost. |
| Two members lack the newest snapshot, and a running holder has it | They copy it. Servers write new bases only if no byte is copied for 5 `T`. |
| No running holder has the newest snapshot for `T` | Servers write those shards again as bases, and are not banned for a link or a stall. They stop if a holder returns and supplies it. |
| Machines are drained | Every group keeps two members on the other machines. |
| A store's disk is full | It drops its unfinished copies. Other stores take over only as many groups as bring it down to two thirds, and those that lack a quorum. |
| A store with more than its share of groups passes 83% | It gives up replicas of groups that have two others. |
| A replaced store returns before its successor has finished | It takes its groups back, and fetches what it has missed. |
| A store is added, or returns later | It takes replicas from the stores with the most groups, up to three at a time, unless its disk has filled within ten minutes. |
| Two stores of a group share a rack | A store of another rack replaces one after it has copied the data, unless it has a third more groups than the mean, or has just been full and would be low on space. |
| Two stores of a group are on machines that are on [probation](../../docs/manager.md#probation) for slowness | A fourth joins, and one of the two leaves once it has copied the data. |
| A machine is removed | Each successor joins as a fourth member and copies the data before the old store leaves. A dead or failing one leaves once a quorum has the data, even if the third store is dead or failing too. A working one waits for a failed store if fewer than three others work; the command and `status` name it. |

A replaced store keeps its data, and serves reads, until all the group's stores hold everything that it may have. While a retained snapshot is lost it
stays, even on an empty disk, because its own may return.

## Group sizes and the repair deadline

A group is three stores on three machines, in different racks or [zones](../../docs/guides/three-zones.md) where possible. With 9 to 128 machines,
each machine's shards are divided among up to `store.groups_per_machine` groups, so up to twelve stores share the repair of a lost one.
Other clusters have larger groups, which the leader splits when it replaces one of their stores, up to 1,024 groups in all.

Repair yields to play, but the copies of one or two lost stores have a deadline, 30 s after they start. To meet it, a store writes up to 40 MiB/s
whatever that costs, within `store.repair_bytes_per_s`. A few groups that lack a replica for another reason are copied at their size in 30 s. The repair of a zone has no deadline.

## The sources of a lost host's shards

In a cluster of 12 hosts or more, ten stores supply the shards of a lost host.
