# `machine restart` started nodes after `down` had succeeded

**Found by** a model's review of the fix for `bug-down-misses-added-node.md`, and independently by a model tester of the operator's tools, on real processes.

**How it showed.** `down --machine` exited with 0 while `machine restart` was between killing a node and starting it. That node then ran again.

**Cause.** The restart removed the stop markers of its nodes, once after the kill and again a second later. `up --detach` under a service manager shared the second removal.

**Fix.** A restart removes only the markers that existed when it began, and fails if it finds another. A node that starts checks its marker after it has its lock, so no window remains.

**Tests.** `a_machine_restart_starts_no_node_after_down`. `a_machine_restart_starts_a_drained_server_that_was_stopped_before_it` guards the old behaviour.

**Cost.** None.
