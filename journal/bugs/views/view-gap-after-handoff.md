# Views paused for four slow handlers after a shard move

**Found by** the model that fixed [views behind slow handlers](slow-handlers-stop-views.md), as one unexplained gap.

**How it showed.** Behind actions of 300 ms, a client had no frame for 1.26 s. In three runs, 8 of 9 moves of its shard caused that gap, and each ended with a keyframe.

**Cause.** The slow server went on probation. The moved shard sends no view until its neighbors have answered its first round, and a slow handler ran after each of those ticks.

**Fix.** While a shard with players waits for those answers, for at most four rounds, the server starts only handlers that fit before its next tick. The longest of 9 gaps is now 0.79 s.

**Test.** `slow_handlers_wait_for_the_first_rounds_of_a_loaded_shard_with_players`.

**Cost.** After a move or a rollback, handlers that are slower than 75 ms wait for up to eight ticks.
