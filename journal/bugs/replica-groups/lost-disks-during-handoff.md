# Two lost disks during a handoff stopped saving for good

**Found by** independent model testers of the stores and of the life cycle.

**Symptom.** With the only current disks lost while a shard was at its last cut, nothing became durable again. A rollback in that state gave the shard to
the target, and the source freed the only copy.

**Cause.** A base starts at a cut. The leader announces none until the target has loaded the shard from the stores, which no longer had it. A rollback
chose the owner of the epoch after the base, whether or not that server had loaded anything.

**Fix.** A rollback to a handoff's last epoch keeps the shard on its source unless the target has loaded it. If no store of a group has the newest
snapshot, a quorum can write, and a server has waited two failure timeouts for a cut or for that shard, the leader rolls back with all members
(`manager/lost_chains.rs`). They undo in memory, and then write bases as usual. Cancelling the handoff would not do: the source has dropped the shard's inbox.

A ban for a broken link or a stall freed the only copy in the same way. The owners of such shards are now exempt.

**Tests.** `lost_chains.rs` in the simulator.

**Cost.** One rollback. A broken link between two such owners stops saving until it heals.
