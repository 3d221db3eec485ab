# A server that skipped ticks omitted its checks of connections

**Found by** an independent model tester of presence and ticks.

**How it showed.** Behind a system of 240 ms, players of a dead gateway stayed online for over 75 s, where 20 s are promised.

**Cause.** The check ran only in ticks of one residue modulo 100. [An earlier fix](../views/slow-handlers-stop-views.md) described it as changed, but had not changed it.

**Fix.** The first check of a generation is also due if its tick was skipped. Each later one is due 100 ticks after the last, so a late check does not shorten a player's time
to return after a rollback. No other periodic work of the engine tests a tick's residue.

**Tests.** `a_server_that_skips_ticks_checks_its_connections`, `a_late_check_does_not_shorten_the_time_to_return_after_a_rollback`.

**Cost.** None.
