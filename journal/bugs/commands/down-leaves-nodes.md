# `down` and `machine replace` left nodes running

**Found by** independent model testers of the managers and of the suspects in a model's design review.

**How it showed.** Nodes kept running after exit status 0: those of an unreachable machine, a manager that the leader had added, a node that waited for its restart, and the old machine of a
repeated `machine replace`. `down --timeout 0s` stopped no remote node. A failed `node start` in the operator's directory made that node count as local for good.

**Cause.** The command stopped only the nodes that it knew and reached, took a refused connection for a stop, and used the snapshot's timeout for the stop.

**Fix.** `Stop` is for a whole machine: the node that gets it marks all nodes of its machine as stopped, and unless it is a manager kills them. A supervisor exits once those are gone. `down` fails for
unreachable nodes, and has a fixed timeout for them. A first start from a directory checks that it can bind the node's port. For the repeat, see `bug-removed-machine-keeps-rights.md`.

For a remote machine on which every node waits for its restart at once, see `bug-down-misses-restarting-machine.md`.

**Tests.** `down_fails_and_names_the_nodes_that_it_can_neither_suspend_nor_stop`, `down_stops_other_hosts_even_without_time_for_a_snapshot`,
`a_machine_that_is_stopped_from_another_host_keeps_no_crashed_or_unknown_node`, `a_start_in_the_wrong_directory_makes_no_node_local`.

**Cost.** `down --machine` for another host waits up to 1 s for the leader's topology.
