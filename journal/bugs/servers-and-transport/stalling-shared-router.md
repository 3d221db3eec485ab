# Machines kept using a shared router that stalled

**Found by** an earlier model developer, who recorded it as a limit.

**How it showed.** Four machines shared two routers, and one gateway was paused for 400 ms about every 2 s. Each pause delayed notices by 406 to 617 ms, and a healthy server was put on probation.

**Cause.** Nodes leave a router after 300 ms of silence and return 500 ms later, and other routers use it again at its first answer. Probation moves only shards.

**Fix.** A shared router that has stalled three times in 30 s answers no pings, so all bypass it as if it had stopped (`router/stalls.rs`). In one run on real processes, notices
took at most 23 ms from the fourth pause on, and nothing was put on probation.

The router does so only while every neighbor answers and reports no stall. Peers that judged it by its silences could not tell it from an overloaded host, where failovers add load.

**Test.** `machines_leave_a_shared_router_that_stalls`.

**Cost.** A byte in each pong. The other routers carry its traffic meanwhile.

**The only router.** It has no neighbor to compare with, and its bypass is a full mesh. In a cluster of up to 24 servers that mesh is cheap, so its pongs report
repeated stalls, and the nodes connect directly until 30 s have had fewer than three. On real processes, with the same pauses, notices took 429 to 457 ms before the fix, and
at most 33 ms from the fourth pause on after it, in one run each. That costs another byte in each pong. A larger cluster has an only router only with
`transport.relay_count = 1`, and keeps using it. The test is `machines_bypass_the_only_router_while_it_stalls`.
