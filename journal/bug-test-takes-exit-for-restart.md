# A test took an exiting node for a restarted one

**Found by** one failure of `down_stops_a_machine_on_which_every_node_waits_for_its_restart`.

**Cause.** The logs had every stop marker, two nodes that were stopping, and no later start. `down` ends once a remote node has closed its port.
That node then syncs its markers again and kills its neighbors, and the test looked during that time.

**Fix.** The test first waits for the exits, as the other tests of a remote stop do. A node that was restarted or missed keeps running, and so still fails it.

**Cost.** None.
