# Short fault scenarios missed their background rates

**Found by** the model that ran [the benchmark's scenarios](benchmark.md#low-rates-in-short-runs).

**How it showed.** Rarely, a run without a rollback was invalid, such as with 116 of 120 spawns.

**Cause.** Each zone rounds its share down. With phases from the golden ratio, the world's count in a short span can be off by more than one operation. That this explains every miss is not confirmed.

**Fix.** The phases are evenly spaced, so the count is off by less than one. The check's limits are unchanged.

**Test.** `the_zones_together_miss_less_than_one_operation_in_any_span`.

**Cost.** None.
