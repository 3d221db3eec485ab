# An object whose cold rows took over 200 ticks made up for none of them

**Found by.** An independent model tester, from the code.

**How it showed.** The manual promises that a nonresident object's tick handler runs later for up to 200 missed ticks. After a wait of 250 ticks it ran for none.

**Cause.** `get_object_tick` applied the rule for migrations, by which an object that is over 200 ticks behind skips them all.

**Fix.** An object that is nonresident, or has yet to catch up after that, is at most 200 ticks behind. The rule for migrations is unchanged.

**Test.** `a_tick_handler_that_has_waited_for_over_200_ticks_runs_the_last_200`.

**Cost.** A longer wait is followed by as many runs as one of 200 ticks.
