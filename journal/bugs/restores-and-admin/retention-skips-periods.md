# Retention skipped periods when the interval equalled the period

**Found by** an independent model tester of backups and restores.

**How it showed.** A quarter of the periods had no retained snapshot.

**Cause.** A snapshot that completed a millisecond early was not retained, and the next came a period later.

**Fix.** A snapshot may be early by half an interval. Beyond a hundredth of the period it must be in another period of the clock, or
snapshots that servers request would shorten the retained day.

**Test.** `each_period_has_one_retained_snapshot_when_the_interval_equals_it`.

**Cost.** None.
