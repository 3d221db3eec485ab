# A continuation that panicked stranded its escrow

**Found by** an independent model tester.

**How it showed.** A craft put 30 gold in escrow, under a key that only its continuation had. That panicked, and no handler could reach the gold again.

**Cause.** The call's row was removed before the continuation ran. A failure of the commit, such as a second step or the object's size, had the same effect.

**Fix.** If an earlier step had effects and the continuation did not itself return `Err`, it becomes a timer together with its reply, and runs again every 60 ticks. The caller gets `incomplete` at once. The patch check reads the types inside that timer.

**Rejected.** Returning the escrow: the engine cannot tell a fee from the item of an auction that a component still lists. Leaving the action pending, as a quarantine does: the manual promises an answer, and a panic that nobody repairs would block every caller up the chain. Keeping the call's row: its object could never be destroyed, so its dungeon would never close.

**Still open.** The assets of the callee's reply are in `Main` between the attempts, and can be spent. Holding them back would strand them under a lasting panic. A continuation that returns `Err` has decided, and is not repeated.

**Tests.** `a_faulty_continuation_finishes_its_exchange_once_after_a_patch` and `a_patch_cannot_remove_a_continuation_that_will_run_again`.

**Cost.** A row, and a panic every 3 s, for each kept continuation. A new engine message. After a first step with effects and a callee without, the code is `incomplete` where it was `internal`.
