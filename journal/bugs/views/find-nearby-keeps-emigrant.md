# `find_nearby` kept an emigrant in a game without views

**Found by** an independent model tester of the fix for [views after a load](view-omits-walker-after-load.md), which had caused it.

**How it showed.** An object left its zone in the first second after a load. `find_nearby` kept returning it at its old position.

**Cause.** A loaded shard records its emigrants for its first round of mirrors. Only a round or a later migration removed them, and a game without views runs no round.

**Fix.** A shard that has run no round drops them after 2 ticks, or after 20 if its process has refreshed views before.

**Test.** `a_game_without_views_does_not_keep_an_object_that_emigrates_just_after_a_load` fails without the fix.

**Cost.** Two comparisons in each tick of a shard. In those 2 ticks a game without views can still find the emigrant, as a game with views does.
