# A server panicked at a late tick

**Found by** a developer, in one of 1,500 simulator seeds with drains and pauses. It was not seen on real processes.

**How it showed.** `overflow when subtracting durations`, just after a pause that followed a rollback.

**Cause.** A step charges each task at least 250 ns, so its time can be ahead of the clock, and a tick that started in it recorded that time. After a pause the next tick is due at once.
Its start, which came from the clock, was then the earlier one.

**Fix.** The gap saturates at zero, as the scheduler's other differences from that start already did.

**Test.** `a_late_tick_may_start_before_the_time_that_the_last_step_has_reached`.

**Cost.** None.
