# An object's tick went back after a pause

**Found by** an independent model tester of the fix for [missed ticks](shard-skips-ticks.md), which had caused it.

**How it showed.** After a pause of 0.9 s, an object's timer saw tick T and its tick handler then T - 20. A timer of 20 ticks ran after 1 to 4.

**Cause.** A deferred tick handler ran for past ticks while the object's other handlers saw the zone's.

**Fix.** Until its tick handler has caught up, all of an object's handlers see the first tick that it has missed, and its timers are due by that.
The backlog is now the row that a migration uses, so it also migrates and is saved. A system must see the zone's tick, so its handler ended the backlog, [until that lost ticks](system-cancels-missed-ticks.md).
Running the backlog inside the system instead could stall a server for seconds.

**Tests.** `the_tick_of_an_object_never_goes_back_while_its_deferred_handler_catches_up`. The same tester's lost tick after a load has
`an_object_that_leaves_in_the_first_tick_after_a_rollback_misses_no_tick`. `the_backlog_of_a_deferred_tick_handler_migrates_with_its_object` covers the migration.

**Cost.** A lookup in a map, which is normally empty, in `cx.get_tick()`, and a row write for each missed tick of a deferred handler.
