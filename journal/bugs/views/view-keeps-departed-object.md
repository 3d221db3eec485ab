# A view kept an object that had left just after a crossing

**Found by** an independent model tester of the game API and the clients.

**How it showed.** Walkers crossed a border, and teleported out of sight in their next tick. All 20 stayed in the view, with a state of up to 19 ticks before.

**Cause.** A shard shows its emigrant for a second, or until a newer copy arrives. The next shard sends copies only of what is near the
border. [An earlier fix](views-around-migrations.md) covered only an object that was destroyed, and only its last source.

**Fix.** In each round a shard tells the sources of its recent immigrants which ones they can no longer see. The notice has the object's
migration count, so a late one cannot end a later departure.

**Test.** `an_object_that_leaves_just_after_a_crossing_disappears_within_a_round`, and
`no_zone_shows_a_teleporting_object_at_a_position_that_is_two_rounds_old`.

**Cost.** One lookup in each round for each immigrant of the last second, and one small packet for each that is out of its source's sight.
