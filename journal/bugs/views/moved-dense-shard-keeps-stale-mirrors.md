# Views kept a destroyed object for seconds after a dense shard moved

**Found by** an independent model tester of the views.

**How it showed.** With 1,100 objects in each zone and two split zones, a `server drain` left destroyed objects in a view for up to 56 ticks.

**Cause.** A moved shard's first full sets let its neighbors [keep their old copies](dense-zone-views-omit-walkers.md), and a dense shard sends one full set in each round.
An object that was destroyed or left before its set therefore stayed until the second set.

**Fix.** A neighbor whose full set is due gets the ids of the objects that have left its sight, in every round. The new owner logs changes from the load on,
and the old owner sends the removals since its last round at the handoff. In the tester's script a destroyed object then stayed for at most 1 tick.

**Test.** `an_object_that_is_gone_disappears_within_a_round_while_its_dense_shard_moves` fails without the fix.

**Cost.** A new kind of mirror packet. One scan of the round's changes for each such neighbor, and for each neighbor in the cut of a handoff.

**Still open.** Until its postponed set arrives, a neighbor gets no moves, new rows or entering objects: one round for each neighbor that precedes it.
In the tester's fuzzer, 105 of 74,828 sightings were 10 to 79 ticks old, against 252 of 75,555 before. Those of objects that had left fell from 115 to 0. The oldest were not traced.
`known_issue_a_mirror_follows_its_object_while_a_dense_shard_moves` shows it. Sending all sets in one round [stretches a tick gap](../../decisions/spatial-index.md). Sending every change ahead of the full set was not tried.

**Also open**, found by another independent model tester: an object that crosses out of the moving shard, and is destroyed a tick later, stayed in views for 36 to 47 ticks.
By the code, the shard's new server has no `departures`, so it ignores `EndDeparture`. It could forward that as a `Removal`; there was no time to try that.
It has no test: twelve orders of those steps in `TestWorld`, without split zones, did not show it.

**Both were fixed later.** The tests are `a_mirror_follows_its_object_while_a_dense_shard_moves` and `an_object_that_leaves_a_moving_shard_and_is_then_gone_disappears_within_a_round`.
