# A wall-clock timer prefetched no evicted object

**Found by** a model's review of the code, and shown on real processes by an independent model tester.

**How it showed.** With the stores paused from 0.5 s before its due time, the timer ran only when they answered. A timer in ticks ran on time.

**Cause.** Wall-clock timers have their own range of `due`. Eviction and the prefetch compared `due` only with the tick.

**Fix.** Both take their two ranges from `compute_prefetched_dues`. So does the first read after a lazy load.

**Test.** `a_wall_clock_timer_needs_its_object_from_2_s_before_it_is_due`.

**Cost.** None.
