# Machines kept using a shared router that stalled

**Found by** an earlier model developer, who recorded it as a limit.

**How it showed.** Four machines shared two routers, and one gateway was paused for 400 ms about every 2 s. Each pause delayed notices by 406 to 617 ms, and a healthy server was put on probation.

**Cause.** Nodes leave a router after 300 ms of silence and return 500 ms later, and other routers use it again at its first answer. Probation moves only shards.

**Fix.** A shared router that has stalled three times in 30 s answers no pings, so all bypass it as if it had stopped (`router/stalls.rs`). In one run on real processes, notices
took at most 23 ms from the fourth pause on, and nothing was put on probation.

The router does so only while every neighbor answers and reports no stall. Peers that judged it by its silences could not tell it from an overloaded host, where failovers add load.

**Test.** `machines_leave_a_shared_router_that_stalls`.

**Cost.** A byte in each pong. The other routers carry its traffic meanwhile.

**Open.** A cluster's only router has no neighbor to compare with, and its bypass is a full mesh. `known_issue_machines_bypass_the_only_router_while_it_stalls` is expected to fail.
