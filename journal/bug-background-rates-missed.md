# Short fault scenarios missed their background rates

**Found by** the model that ran [the benchmark's scenarios](benchmark.md#low-rates-in-short-runs).

**How it showed.** Rarely, a run without a rollback was invalid, such as with 116 of 120 spawns.

**Cause.** Each zone rounds its share down. With phases from the golden ratio, the world's count in a short span can be off by more than one operation. That this explains every miss is not confirmed.

**Fix.** The phases are evenly spaced, so the count is off by less than one. The check's limits are unchanged.

**Test.** `the_zones_together_miss_less_than_one_operation_in_any_span`.

**Cost.** None.

**Still open.** In 12 runs each on a quiet machine at 5cfbf03, `short-pause-server`, `wipe-disk-then-restore` and `kill-server-then-server` were always valid.
`slow-disk-then-power-loss` was invalid 5 times, with 37 or 38 of 40 spawns or 193 of 200 migrations. It has a single span of 2 s outside faults.
Readings of that scenario on a busy machine showed zones up to two ticks apart after the cold start. The phases cancel only among zones at the same tick,
and `known_issue_zones_at_different_ticks_reach_a_low_rate_in_any_span` gets such a deficit with no operation dropped. That this explains each of the five runs is not confirmed.
An exact count needs each zone's remainder in the reply of `get_counters`. That type is also stored, and a patch may not change a reply type. It was not built.
