# A view showed a departed object at its old position again

**Found by** an independent model tester of the fix for [views beside a dense zone](dense-zone-views-omit-walkers.md), once in seven runs.

**How it showed.** Dense split zones moved in a drain. An object that left an observer's sight reappeared for two frames at the position at which it had entered a zone, over a second earlier.
With objects that move on after a crossing, four runs of about 400 frames with drains had 1, 1, 7 and 31 such returns.

**Causes.** A source shows an emigrant at the position of its crossing, for up to 100 ticks while the target is backlogged.

- When a shard removed the newest copy of an object, it showed the next one, even if that had a lower migration count.
- The target forgot an immigrant after 20 ticks, and then could not tell the source to end the departure.

**Fix.** A copy that a newer one has superseded stays hidden until its source removes it, and so does one of an object that the shard has destroyed.
A source ends a departure whose copy is hidden in this way. A backlogged target keeps its immigrants for 100 ticks. Five runs then had no return in 1,866 frames.
In ten drains and ten restores, none of 2,075 frames lacked a crossing object.

**Tests.** `an_immigrant_of_a_backlogged_shard_is_not_shown_again_at_its_old_position` and `a_backlogged_shard_ends_the_departure_of_an_object_that_arrived_over_a_second_ago` fail without the fix.

**Cost.** Up to two lookups in a small map for each added copy, and one hash lookup for each destruction. It was not measured.
