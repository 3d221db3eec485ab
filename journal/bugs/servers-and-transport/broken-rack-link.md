# A broken link between racks cost several rollbacks

**Found by** an independent model tester of racks.

**Symptom.** With two racks cut off from each other, nothing was saved for 32 s, and a server of a third rack was banned. A partial partition cost up to three rollbacks.

**Cause.** A router without a route of two links sent to any live forwarder, which then dialed the node. That works if the target has exited, and not in a
partition. Neighbors in the grid had no detour at all. The leader also banned each server that could not reach its stores at its own deadline.

**Fix.** Each pong lists the routers that its sender cannot reach over two links, so a router chooses a neighbor that can. When a rollback is due, the leader bans every server that is stalled by then.

**Tests.** `broken_links_between_two_racks_separate_nobody`, `servers_that_lose_their_stores_at_different_times_are_removed_in_one_rollback`.
In one run each, the broken link between two of five racks then cost no rollback, and the partial partition one.

**Cost.** One byte in a pong, and one or two for each unreachable router. A server whose stall would have ended may be banned in a rollback that happens anyway.
