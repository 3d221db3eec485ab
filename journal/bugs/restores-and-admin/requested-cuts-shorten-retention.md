# Frequent requested snapshots shortened the retained day

**Found by** an independent model tester of the stores' and the rounds' fixes.

**How it showed.** With an interval and a period of 30 s, and a requested cut every 250 ms, the gaps between retained snapshots repeated
as 30, 15 and 15 s. The fixed count would then cover 16 hours.

**Cause.** The fix for [skipped periods](retention-skips-periods.md) accepted a snapshot that was a hundredth early in the same period
of the clock. The next period of the clock then began at once, and allowed one that was early by half.

**Fix.** That exception applies only if no snapshot lies between the two.

**Test.** `frequent_snapshots_leave_one_retained_snapshot_in_each_period`.

**Cost.** None.
