# The first views after a load omitted an object that was crossing a border

**Found by** an independent model tester of the clients.

**How it showed.** Objects walked around the corner of four zones while `server drain` moved those. 7 of about 1,070 frames lacked one to three of them.
The first frames after a rollback did the same.

**Cause.** A shard kept showing an emigrant only if it had already run a round of mirrors. An object that left between the load and the first round was in no shard's first set.

**Fix.** A shard also records its emigrants in its first 20 ticks. The same drains then gave no such frame among 2,220.

**Test.** `an_object_that_emigrates_before_the_first_round_after_a_load_stays_in_sight` fails without the fix.

**Cost.** In a game without views, each migration in the first two ticks after a load copies its object's visible components. At first [those copies stayed](find-nearby-keeps-emigrant.md).
