# A continuation that panicked stranded its escrow

**Found by** an independent model tester.

**How it showed.** A craft put 30 gold in escrow, under a key that only its continuation had. That panicked, and no handler could reach the gold again.

**Cause.** The call's row was removed before the continuation ran. A failure of the commit, such as a second step or the object's size, had the same effect.

**Fix.** If an earlier step had effects and the continuation did not itself return `Err`, it becomes a timer together with its reply, and runs again every 60 ticks. The caller gets `incomplete` at once. The patch check reads the types inside that timer.

**Rejected.** Returning the escrow: the engine cannot tell a fee from the item of an auction that a component still lists. Leaving the action pending, as a quarantine does: the manual promises an answer, and a panic that nobody repairs would block every caller up the chain. Keeping the call's row: its object could never be destroyed, so its dungeon would never close.

**Limits.** The assets of the callee's reply [wait in escrow](retry-loses-reply-assets.md) between the attempts. A continuation that returns `Err` has decided, and is not repeated.

**Regression**, found by an independent model tester. 500 monsters whose continuation panicked in each tick slowed their server to 9 ticks/s within 40 s, because nothing bounded the retries. A retry that returned `overloaded` was also dropped, with its escrow. The delay now doubles from 3 s to 60 s, and a temporary error is retried unless it is the stored reply. An object with 32 retries of one type, or 256 in total, is refused new exchanges with `overloaded`; dropping retries instead could strand a callee's escrow. The timer's id has the continuation's tag, so the count decodes no row. Exchanges that are already under way can exceed the limits. The cost: a repair takes up to 60 s to finish an exchange, and 32 panics on a shared object stop that kind of exchange there until a patch. The tests are `the_retries_of_an_object_are_limited_and_back_off_and_all_finish_after_a_patch` and `a_retry_that_is_overloaded_runs_again`.

**Tests.** `a_faulty_continuation_finishes_its_exchange_once_after_a_patch` and `a_patch_cannot_remove_a_continuation_that_will_run_again`.

**Cost.** A row, and a panic every 3 to 60 s, for each kept continuation. A new engine message. After a first step with effects and a callee without, the code is `incomplete` where it was `internal`.
