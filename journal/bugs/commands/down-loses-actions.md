# `down` exited with 0 although it had lost accepted actions

**Found by** independent model testers of clients' records under faults, and of the suspects in a model's design review.

**How it showed.** Payments with a result were missing after the next `up`: when a server fell silent just before the command, when a
remote gateway was cut off and returned, and when a gateway restarted during the command.

**Cause.** The command compared the generations of its first and last snapshot, so it missed a rollback before the first. It ignored a
remote gateway that did not confirm its suspension, and a new gateway process knows of no suspension.

**Fix.** `cluster/shutdown.rs` takes the generation from its first status, and also counts a rollback that is still loading or that began
while that status was awaited. A gateway answers with its incarnation and the start of its unbroken suspension. The command asks before and after its
snapshots, and repeats them until both answers agree. It asks once more after the managers have stopped, when no client can connect any more. A silent gateway
makes it fail. Having the leader refuse tickets was not tried: a new leader would forget that.

**Tests.** `down_fails_if_the_world_rolls_back_before_its_first_snapshot`, `down_saves_the_actions_that_a_restarted_gateway_accepts`,
`down_fails_and_names_the_nodes_that_it_can_neither_suspend_nor_stop`.

**Cost.** Two more rounds of requests to the gateways, each of which waits 5 s for a silent one. `down` now exits with 1 while a machine is
unreachable, and while a cold start is still loading.
