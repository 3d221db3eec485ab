# A load that resumed only deferred handlers dropped the count of skipped ticks

**Found by** an independent model tester of [the saved count](resumed-tick-forgets-skipped-count.md).

**How it showed.** On overloaded servers that were killed and paused, a system saw tick 189 and then 195, with a skipped count of 0.

**Cause.** The shard had finished its tick except for deferred tick handlers, and the server had already added the ticks that the next one skips.
A load resumed those handlers as the end of a tick, and the end of a tick resets the count.

**Fix.** If the resumed tick has no system left to run, its count is kept for the next tick. The tester's script then found no uncounted gap, against 8 in a run without the fix.

**Test.** `deferred_handlers_at_a_cut_do_not_hide_the_ticks_that_were_skipped_before_the_next` fails without the fix.

**Cost.** None. The stored rows are the same.
