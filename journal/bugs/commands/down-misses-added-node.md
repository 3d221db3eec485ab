# `down` exited with 0 while a manager that had just been added kept running

**Found by** an independent model tester of the operator's tools.

**How it showed.** `down` ran about a second after `machine add`, while the leader added a manager on that machine. That manager ran on in 7 of 49 attempts.

**Cause.** `down` read the topology before its final snapshots, and the supervisor started the new node afterwards. `down --machine` had a shorter window of the same kind.

**Fix.** After the supervisors have exited, both read `topology.json` again and stop every local node in it. The nodes of a remote machine already did so.

**Tests.** `down_stops_a_node_that_is_added_after_it_has_read_the_topology` and `down_of_one_machine_stops_a_node_that_is_added_after_it_has_read_the_topology`.

**Cost.** One more read of that file, and a second write of each stop marker.
