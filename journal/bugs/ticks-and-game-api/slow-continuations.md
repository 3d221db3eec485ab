# Slow continuations delayed unrelated players

**Found by** an independent model tester of the game API.

**How it showed.** Behind 300 continuations of 15 ms, other players' payments took seconds or were refused.

**Cause.** A continuation's time was charged to the type of the reply's value, which payments share. An error has no type, so that backlog stayed in the common inbox.

**Fix.** A reply belongs to the type of its continuation, and a backlog of that type refuses new calls with it.

**Tests.** `slow_continuations_of_many_objects_delay_no_other`; a payment took 7 s in it without the fix.

**Cost.** While any type is expensive, each reply's call row is read twice.
