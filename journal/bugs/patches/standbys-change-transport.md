# A prepared patch changes the transport's mode (open)

**Found by** the design of [live patches](../../decisions/live-patches.md).

**How it shows.** A cluster of 13 to 24 servers on one host uses routers while a patch is prepared, and direct connections before and after. Setting `transport.mode` avoids that.

**Cause.** Each node derives the mode from the number of servers in its topology, which does not mark standbys. All nodes must derive the same mode, also before they have a placement.

| Option, none of them built | Drawback |
|---|---|
| Mark the standbys in the topology | It changes every stored copy of the topology, and an activation would change the topology, which rebuilds each node's transport during the pause. |
| Allow twice the initial number of servers | A cluster that has grown to 48 servers would lose its routers. |

The standbys' memory is estimated from the old build because the new one has not run yet. The check of each further machine on a host sees what the earlier standbys really use.

**Test.** `known_issue_a_prepared_patch_keeps_the_mode_of_the_transport` is expected to fail.
