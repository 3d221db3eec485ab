# A forward step of the clock expired records a day early

**Found by** an independent model tester.

**How it showed.** With `retention.transfer_days` = 1, the clock ran 25 hours ahead for some seconds. All stores deleted records that were two minutes old.

**Cause.** A store cannot tell a step from downtime, and counts either as [up to a day](../store/fast-clock-expired-transfer-log.md).

**Fix.** Records expire one day after `retention.transfer_days`.

**Test.** `a_step_of_a_clock_expires_no_record_before_its_retention_period`.

**Cost.** One more day of records on disk. Several forward steps in different segments that are not corrected between them still add a day each; no input tells them from days of downtime.
