# Nodes took a sibling history's numbers for their own

**Found by** independent model testers of clients' records and of the life cycle, and by a model's design review.

**Symptom.** A machine was cut off while the others started cold from old disks, and both sides were in generation 2. When the partition healed, its gateway
reported results as durable that no store had, and its server tried to cut 2³⁰ epochs in one loop and ran out of memory.

**Cause.** Servers and gateways compared terms, generations, versions and epochs, which order events only within one history.

**Fix.** `follower.rs` decides for both. A directive's epochs apply only in the placement's own history. If the leader's history is unknown to the placement,
the node reports version 0, and takes the placement of that history, whatever its version. Such a leader may have a lower term, which counts once
the old leader has timed out. Tickets, session requests and session events name their history, and the leader ignores a status that answers another history's directive.
A gateway closes its connections if the new generation is not higher, because a client tells old actions from new ones by that number alone.

Batches between servers have no history. A server that has heard the new leader neither sends nor takes any, and no server of the new history has a channel to one that has not.

The first version also stopped the server's ticks. A late directive of the old history then resumed them after a gap, which the simulator found.

**Tests.** `siblings.rs` in the simulator and in the gateway's tests.

**Cost.** About 10 bytes in each batch between a gateway and a server, and in each server status. A gateway takes no ticket before it has the placement.
