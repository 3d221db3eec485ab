# Short fault scenarios missed their background rates

**Found by** the model that ran [the benchmark's scenarios](../../decisions/benchmark.md#low-rates-in-short-runs).

**How it showed.** Rarely, a run without a rollback was invalid, such as with 116 of 120 spawns. After a first fix, `slow-disk-then-power-loss` was still
invalid in 5 of 12 runs on a quiet machine, with 37 or 38 of 40 spawns or 193 of 200 migrations. It has a single span of 2 s outside faults.

**Cause.** The measurement had two errors, each larger than the permitted 2% of such a span.

1. Each zone reported its share rounded down. The first fix spaced the zones' remainders evenly, but they cancel only among zones at the same tick.
2. The counters advance once a tick, and the expected count came from the wall clock. Readings 2 s apart can differ by 39 ticks, which is 2.5% fewer.

A scratch build printed every zone's tick, count and remainder in 12 runs of that scenario, at a load average of 70 to 180 on 32 cores.
No zone dropped a spawn, migration, payload write or transfer in the span, and the zones were one or two ticks apart. The old formula rejects two of the runs:
193 of 198.6 migrations by the first error, and 39 of 41.1 spawns by both. With the fix, all 12 were valid.

**Fix.** The benchmark reads `get_fractional_counters`, whose counts include the remainders. It is a new action because a patch may not change a reply's type.
The time between two readings of a zone is that of the ticks between them. Ticks alone would accept a zone whose world time has stopped,
so a time that is 100 ms before the request or after the result is replaced by the result's. The difference carries over to the next reading, so slow drift is counted too.
A first version compared only with the result's time. Then the old build had 121,500 of 127,837 transfers in `peak-pause-leader-then-kill`, where results took up to 0.4 s
outside faults. That is exactly 40.5 ticks' transfers, and no tick gap exceeded 62 ms, so late results had probably stretched the span by 106 ms.
The limit of 98% and the workloads are unchanged.

**Test.** `each_zone_reports_its_exact_share_of_a_low_rate_at_every_tick`, `a_late_result_does_not_change_the_rate` and `the_phase_of_a_reading_within_a_tick_does_not_change_the_rate` fail without the fix.
So does `dropped_operations_are_a_violation_at_any_phase`: a 41st tick used to hide dropped operations. `world_time_that_stops_or_runs_slowly_is_a_violation` passes before and after.

**Cost.** Two more stored types in the reference game. The rule `rate` does not see lost world time while a zone stays within 100 ms of a reading's round trip; `tick_rate` and `tick_gap` are unchanged.

## Latency still hid lost work

An independent reviewer found that the tolerance had no bound. A stall during the last reading looked like its latency. A late first result shortened the first span,
so that 0.4 s hid 20% of its operations, and up to 100 ms of it stayed as a credit for the whole run.

A span now never has less time than its ticks, and the quickest result so far limits the time of later ticks. A reading that takes over 100 ms is repeated at once:
after a stall the zone is then behind the new request, and after a slow network it is not. A limit on the latency was rejected, since it would call a late result lost work.

The 100 ms remain: one tick period, and the 50 ms by which a tick may be late. So does the lowest latency of all earlier readings, and a stall during the last repeated reading; `tick_gap` covers those.
The tests are `a_late_first_result_hides_no_dropped_operations_and_no_later_stall` and `a_stall_during_the_last_reading_is_a_violation_but_its_latency_is_not`.
