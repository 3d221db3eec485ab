# One broken link between two machines cost several rollbacks

**Found by** an independent model tester of the core.

**How it showed.** Two machines with three servers each could not reach each other, in a world with 3 messages a second. It rolled back three or four times in 40 s, and excluded servers of both machines.

**Cause.** A server reports a peer only after a message to it has gone unacknowledged, and the leader tested only reported links. Each idle pair caused its own rollback at its first message.

**Fix.** Halfway through the test of a failing link, the leader starts to test the other links between the same two machines. Those that fail count as broken too, and the existing choice of
the end with the most silent peers then empties one machine. Banning a whole machine without those tests would punish its other servers for a fault between two processes.

**Tests.** `a_partition_of_two_machines_costs_one_rollback_although_most_of_its_links_are_idle`, `a_partition_of_two_servers_excludes_no_other_server_of_their_machines`.
`known_issue_a_partition_of_two_machines_with_17_servers_each_costs_one_rollback` shows the limit below.

**Cost.** Up to 256 further links are probed at a time, and each may open a connection. That covers two machines of 16 servers. An unfinished test delays the ban by up to a quarter of the failure timeout.
A working link whose new connection takes longer than eight reference probes gets one more server banned, in the same rollback.
