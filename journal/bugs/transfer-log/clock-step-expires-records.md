# A forward step of the clock expired records a day early

**Found by** an independent model tester.

**How it showed.** With `retention.transfer_days` = 1, the clock ran 25 hours ahead for some seconds. All stores deleted records that were two minutes old.

**Cause.** A store cannot tell a step from downtime, and counts either as [up to a day](../store/fast-clock-expired-transfer-log.md).

**Fix.** Records expire one day after `retention.transfer_days`.

**Test.** `a_step_of_a_clock_expires_no_record_before_its_retention_period`.

**Cost.** One more day of records on disk. Several forward steps in different segments that are not corrected between them still add a day each; no input tells them from days of downtime.

## Several steps

One input does tell them apart while the store runs: its monotonic clock. The store now saves its total running time with the newest epoch, and no record expires by age until the store has been running for
`retention.transfer_days` since its epoch.

**Rejected.** Requiring that time for every record would double the log on a new disk and after the upgrade. Records from before a store's first sample expire there by their own times, and the other replicas keep them.

**Tests.** `repeated_steps_of_a_clock_expire_records_only_after_their_retention_period` and `records_that_precede_a_disk_expire_by_their_own_times`.

**Cost.** Downtime no longer ages a record. One empty file for each day, and a directory sync every ten minutes.
