# An object's tick decreased when it migrated to a zone that was behind

**Found by** an independent model tester of the fixes for ticks.

**How it showed.** On overloaded servers that were paused and killed, an object's tick handler saw tick 68, and its timer in the next zone then saw 57.

**Cause.** The target was 11 ticks behind the source. It kept the object from tick handlers and systems until it had caught up, but timers, actions and messages saw the target's tick.

**Fix.** Those handlers see the tick at which the object left its source, until the target has passed it. The migration already carried that tick. Two runs of the tester's script then had no such decrease, against 10 without the fix.

**Test.** `the_tick_of_an_object_never_decreases_whichever_shard_is_ahead` fails without the fix.

**Cost.** One more lookup in a small map in `cx.get_tick()`. A timer that such an object starts, and its `ClientConnected` or `ClientDisconnected`, waits until the zone has caught up.
