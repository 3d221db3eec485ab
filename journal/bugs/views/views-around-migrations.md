# Views kept a destroyed object, and lost a crossing one in a drain

**Found by** an independent model tester of the game API.

**How it showed.** An arrow that was destroyed just behind a border stayed in frames for a second. A walker that crossed
a border as its old shard moved was missing from some frames.

**Cause.** A shard shows its emigrant until a newer copy arrives. None arrives for a destroyed object, and a shard that
moves forgets its emigrants.

**Fix.** A shard that destroys a recent immigrant tells its source. A shard that has moved lets its neighbors keep their
old copies until it has heard from each of them, and then sends its set again. Delaying its first set instead would not
have covered two adjacent shards that move together.

**Test.** `an_object_that_is_destroyed_just_after_a_crossing_disappears_at_once`, and
`an_emigrant_stays_in_sight_while_its_old_shard_moves`.

**Cost.** A shard sends its full sets twice after a move.
