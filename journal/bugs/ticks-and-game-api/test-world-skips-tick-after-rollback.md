# After `TestWorld::roll_back`, a migrating object could skip a tick

**Found by** an independent model tester of the game API, with random calls.

**Cause.** A server resets each ticking object's stamp after a rollback. `TestWorld` did not, so an object that left before its tick handler had run counted as having had that tick.

**Fix.** It calls the same function.

**Test.** `an_object_that_migrates_within_the_first_tick_after_a_rollback_skips_no_tick`.

**Cost.** None.
