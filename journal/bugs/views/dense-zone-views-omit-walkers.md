# Views beside a dense zone omitted objects after a move or a load

**Found by** an independent model tester of the fix for [views after a load](view-omits-walker-after-load.md).

**How it showed.** With 1,100 objects in each zone, 41 of 881 frames lacked an object that was crossing a border while `server drain` moved the zones.
After a restore with a split zone, so did the first frames.

**Cause.** A dense shard sends one full set of mirrors in each round, and its other neighbors get nothing meanwhile.
A source dropped its emigrant once it had the target's copy, which a third shard still lacked. After a load, the last neighbor stopped waiting after 10 rounds.

**Fix.** A round that postpones a set tells every neighbor. While those packets arrive, a neighbor keeps the emigrants that the sender holds, and waits for its first set, each for up to five times as long.
A moved shard also lets its neighbors keep their old copies until then. The tester's drains then gave no such frame among 2,377, against 54 of 2,100 without the fix.

**Rejected.** Sending all sets in one round, which [stretches a tick gap](../../decisions/spatial-index.md).

**Tests.** `an_immigrant_of_a_dense_shard_that_has_moved_stays_in_sight_of_its_other_neighbors` and `the_first_views_wait_for_a_dense_neighbor_that_is_sending_other_sets` fail without the fix.

**Cost.** A few bytes for each neighbor in such a round. Beside a dense split zone, the first views come a few rounds later, and an emigrant's old position can be shown for longer.
