# A test took an exiting node for a restarted one

**Found by** one failure of `down_stops_a_machine_on_which_every_node_waits_for_its_restart`.

**Cause.** The logs had every stop marker, two nodes that were stopping, and no later start. `down` ends once a remote node has closed its port.
That node then syncs its markers again and kills its neighbors, and the test looked during that time.

**Fix.** From the end of `down` until the supervisor's exit, the test asserts at each poll that every node has a stop marker and a closed port. No node may run after that exit.
The first fix only waited for the exits. A review found that it would have passed a `down` that ended while nodes still served.

**Cost.** None.
