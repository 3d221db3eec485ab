# A broken link between two routers stalled the machines that share them

**Found by** an independent model tester of the core under faults.

**How it showed.** Four machines shared two routers, and the link between the routers' machines was cut. No snapshot completed for 32 s, and a second rollback
then banned the server of a healthy third machine. With only one router cut off from the other's machine, the stall was as long.

**Cause.** A router without a route connects to the receiving node itself, which used the same broken link. The sender could reach that node, but never tried.
Probes take direct paths, so they returned, and only the ban after 16 failure timeouts was left.

**Fix.** A router that reaches no other router also names the other routers' nodes as [unroutable](server-cut-from-only-router.md), and its own nodes send to them directly.
It leaves out those that ping it, so a router that has stopped causes no mesh.

A sweep in the simulator cut each router from each server, gateway, manager and machine, in one direction and both, with 3 or 4 machines and 1 to 4 routers. Only clusters with two routers
had the stall. The longest that remains is the ban of a server that cannot hear the leader, after 6 failure timeouts.

| Real processes, one run each | Before | After |
|---|---|---|
| A router and the other's machine | 32.3 s, one rollback | 0.7 s, none |
| Both routers' machines | 32.5 s, two rollbacks | 1.6 s, one |

**Tests.** `a_router_that_is_cut_off_from_the_other_routers_machine_stops_no_snapshot`, `a_broken_link_between_the_machines_of_both_routers_removes_no_other_server`.

**Cost.** A counter for each node in each router, up to 144 routers. Larger grids behave as before.
