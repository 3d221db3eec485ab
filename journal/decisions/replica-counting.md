# Stores report facts, and one module counts replicas

**Problem.** A store's status had five overlapping coverage fields, each with a judgment built in. "Whole" allowed 500 ms of lag unless the group
had a retiring store, was never true for a retiring store, and included blocks behind a damaged frame. So `machine remove` released the only
intact store, and full stores looked like a lost chain.

**Decision.** A store reports one `ReplicaState` for each group, from verified blocks only. Each consumer names a `Requirement`.
The store still reports `recent_epoch`. The leader could have derived the lag from its own completion times, but tools evaluate the same reports,
and the age of a status would then count as lag.

**Deletion proofs.** These options were compared by reasoning, not measured.

| Option | Outcome |
|---|---|
| A flag in the directive, held for a failure timeout (the old design) | One group blocks all deletion, and a delayed flag reaches three stores that have all been damaged since. |
| A proof that echoes the requester's damage report | Two stores can each be the other's witness, through statuses that are reordered or go to different leaders. |
| Witnesses must echo a directive sent after the request arrived | Chosen. The last requester's witnesses have excluded all data that earlier proofs cover, so no timing matters. |

The first version covered only the newest complete snapshot. A random seed showed that a misread file can hide an acknowledged open epoch, which
completes later. Requiring every cut to complete would deadlock full disks, so the proof says `has_open_epochs`.

**Drains.** Moving every replica off a drained machine would copy its whole archive for each reboot, and is impossible with three machines. A warning
alone would leave the loss in place. So each group keeps a quorum on undrained machines. The first version refused stores that had been full within
ten minutes, and a drain then hung in 2 of 4,000 seeds.
