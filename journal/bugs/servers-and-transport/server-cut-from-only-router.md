# No snapshot completed while a server was cut off from its host's only router

**Found by** the checker's `cut_server_gateway`, once, on an overloaded host.

**How it showed.** No snapshot completed for 60 s, and `status` said `running`. The run was not repeated, but the simulator stalls in the same way.

**Cause.** Six servers on one host share one router. A router hands the messages for a silent node to a neighbor, and this one had none. The server began to send
directly after 10 s, but its peers kept using the router. Its heartbeats and all probes took direct paths, so only a ban after 16 failure timeouts could end that. By reading,
the leader starts that wait again whenever most servers report a slow router, as they do on an overloaded host.

**Fix.** A router without a neighbor names its silent nodes in its pongs, and their peers send to them directly. Such a node does the same from the first direct
message on. A node's ping also says whether it hears its router, which covers a link that fails only toward the node.

**Test.** `a_server_that_is_cut_off_from_its_router_stops_no_snapshot`.

**Cost.** A byte in each ping and pong. Above 65,536 sockets on a host there are no direct connections, and a server that is cut off from all of several routers is still banned.
