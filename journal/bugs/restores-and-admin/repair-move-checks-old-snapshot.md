# A failed `repair move --escrow` released the escrow

**Found by** an independent model tester of the operator's tools.

**How it showed.** At the five-minute interval, a move to an object that had just been destroyed failed and left the gold in the main pocket. One to a new object was refused.

**Cause.** The command looked for the target in the newest complete snapshot.

**Fix.** It first requests a snapshot, as `repair component` does.

**Test.** `a_move_out_of_escrow_refuses_a_target_that_was_destroyed_since_the_last_snapshot`.

**Cost.** One more snapshot for each such move.
