# The first tick after a rollback had no priority

**Found by** an independent model tester.

**How it showed.** That tick waited 174 ms for a core, for a gap of 212 ms.

**Cause.** The first server's first tick started in the poll that scheduled it. The booster learns a deadline only after a poll.

**Fix.** That poll only schedules the tick.

**Tests.** `the_first_tick_of_a_run_has_a_deadline_before_it_starts`. The gap was not measured again.

**Cost.** One poll.
