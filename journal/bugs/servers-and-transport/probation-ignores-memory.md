# Probation could exhaust the other machines' memory

**Found by** an earlier model developer, who recorded it as a limit. It was not reproduced on real processes.

**Cause.** The leader emptied a slow machine if the others had CPU time to spare. It knew nothing of their memory, so a slow machine could end in a killed server and a rollback.

**Fix.** Each gateway reports the memory available to its host or container. A machine is emptied only if every other one has twice the live bytes that its servers
would get. The factor is an assumption, not a measurement. Machines that share a host each count all of its memory.

**Test.** `a_slow_machine_is_emptied_only_if_the_others_have_the_memory`.

**Cost.** One read of the kernel's memory figures a second in each gateway. A slow machine in a cluster that is short of memory keeps delaying snapshots.

## Still open: a shared router that stalls

Machines that share a router return to it half a second after each stall, and their incoming messages always go through it. Avoiding it needs a hold-down in both the
nodes and the neighboring routers, which was not attempted. It delays notices, and loses nothing. `known_issue_machines_leave_a_shared_router_that_stalls` shows it.

**Fixed later.** The test is `machines_leave_a_shared_router_that_stalls`.
