# Frequent evacuations held a patch's preload and a zone's refill

**Found by** the second run on 125 hosts. They were so contended that a machine was evacuated about every 4 s. The causes come from its logs, and no fix has run at that size.

| How it showed | Cause | Fix |
|---|---|---|
| `patch activate` paused the world after 32 s, and `patch prepare` took up to 290 s. | Some standby was always loading a moved shard, so all were never ready at once. The preload stayed at one snapshot for over five minutes, and no snapshot counted as checked, so each move meant a full read. The activation waited 16 s for those reads, and 16 s for the changes of those minutes. | The leader records each shard that any standby has checked at the preload, and advances it once that is true of all. |
| Three minutes after a zone's return, the median server still had 13 shards, for a mean of 9. Most balancing handoffs moved one shard. | A server that had shards counted as underfilled only while every shard of the world had a load report. A plan is made just after a handoff, when some lack one. So it filled only the servers whose probations had just ended. This is inferred from the order of the handoffs. | Only the server's own shards need reports. |
| `patch prepare` also waited for all standbys of its machine to be ready at once. | Moves kept giving one of them another shard. | The command waits until each has been ready once. |
| A group lacked a replica for three minutes after two of its machines had restarted. | It had four members, and its unfinished copies were in the racks of the returned stores, so those added no rack. | A returned store replaces an unfinished copy in its own rack. |
| At SIGTERM, `status` told the operator to keep the disks of drained machines and to add a machine. | Stopping machines count as drained. | That warning leaves them out. |

**Simulated afterwards,** once, with 125 machines, an evacuation every 4 s, and standbys that take 16 s for a shard's first check and 2 s for a later load
(`a_patch_is_prepared_and_activated_beside_frequent_evacuations`). The last `patch prepare` ended after 46 s. An activation that followed at once began after **15 s**, for a target of 10.
That is the length of one first check, which a moved shard needs until every shard has had one.

**Still open.** A refill brings each server one shard of that size at a time, and [needed further fixes](../servers-and-transport/refill-leaves-servers-overfull.md). A shard that moves during its first check is read again.
That group was then in two zones, and its copy into the third took 74 s after the zone's return.

**Tests.** `the_unfinished_load_of_a_moved_shard_does_not_hold_the_preload`, `a_preparation_ends_although_some_standby_is_always_loading`, `a_refill_continues_while_another_server_has_unmeasured_shards` and
`a_returned_store_replaces_the_copy_in_its_rack_in_a_group_with_a_further_member`. The warning has none.

**Cost.** A moved shard's load can restart once when the preload advances.
