# A time selected a snapshot from after it

**Found by.** An independent model tester.

**How it showed.** `object show --at`, `object restore --at` and `transfers list --since` read `…22.755+09:00` as UTC. After `manager recover`, `--at` took a recovered snapshot for any time.

**Cause.** `humantime` skips an offset that follows a fraction. A snapshot that only the stores know has the time 0, which precedes every time.

**Fix.** `admin::parse_time` is the only parser of times. It applies an offset of the form `±HH:MM`, and refuses any other suffix. `--at` refuses a time for which the order of the snapshots leaves the answer in doubt:
the next snapshot has no time, or an earlier one has a later time, as after a step of the clock. The search of the transfer log had the same mistake, and skipped the records before a recovered snapshot.

**Tests.** `an_offset_is_applied_or_refused`, `a_time_has_its_offset`, `a_period_starts_at_its_times_offset`, `a_snapshot_without_a_time_hides_no_earlier_record`, `a_time_is_refused_next_to_a_snapshot_whose_time_is_unknown_or_out_of_order`.

**Cost.** Those times need `--snapshot`. While a snapshot with a time in the future is retained, so does every time after it.
