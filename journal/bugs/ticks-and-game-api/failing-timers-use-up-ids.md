# Timers that kept failing used up ids

**Found by** reading the code after a tester's lead. It was not shown on real processes.

**How it showed.** In a unit test, a refused timer and a failing tick handler advanced the id counters in each tick. A shard's ids between two cuts are
limited, and a failure causes no cut, so other handlers would in the end be refused too.

**Cause.** The counters [keep their values after a failure](id-of-failed-handler.md), since an error can quote an id.

**Fix.** Nobody receives the error of a timer or a tick handler, so their failures restore the counters.

**Test.** `timers_and_tick_handlers_that_keep_failing_use_up_no_ids`.

**Cost.** None.
