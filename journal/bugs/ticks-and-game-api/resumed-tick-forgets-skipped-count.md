# A resumed tick reported no skipped ticks

**Found by** an independent model tester of the game API.

**How it showed.** On a server that skipped ticks, systems saw tick 57 and then, after a rollback, 59 with a skipped count of 0. A system that acts in every `n`th tick missed a period.

**Cause.** The count was only in memory. A snapshot had the tick's number after the skip, but not the skip.

**Fix.** The count lasts until the shard's tick ends, and a cut writes it into a row of the zone's object if it is not 0. The tester's script now finds no uncounted gap.

**Test.** `a_resumed_tick_reports_the_ticks_that_were_skipped_before_it` fails without the fix. `an_unfinished_tick_keeps_its_stored_form` has the row's key.

**Cost.** One more row in a cut of an overloaded zone. Older builds ignore it, so the block format is the same.
