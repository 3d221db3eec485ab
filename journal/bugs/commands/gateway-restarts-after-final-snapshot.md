# A gateway that restarted after the final snapshot accepted actions

**Found by** an independent model tester.

**How it showed.** Every machine got SIGTERM, and a gateway crashed in the 2 s between the final snapshot and their exit. Its successor served the players again, and their actions were lost although every machine exited with 0.

**Cause.** Only the gateways' processes knew that they were suspended.

**Fix.** A connection needs a ticket, and the leader issues none from the suspension until the next generation, or until the stop is abandoned. Only a new server ends the mark of a machine that was released with a final snapshot. A terminating supervisor that restarts no gateway passed the tester's script too, but leaves out the gateways of machines that keep running.

The leader also no longer stops the world while the server of a machine that has just started is joining. A fast rolling restart of two machines could do that.

**Tests.** `a_gateway_that_restarts_after_the_final_snapshot_accepts_no_action`, `the_world_does_not_stop_while_a_returning_server_joins`.

**Cost.** The world's stop can begin two failure timeouts later, if a machine with an unusable server has just started or the leader is new.
