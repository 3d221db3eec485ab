# Each push reset the age of a stalled backup after a backward step of the clock

**Found by** an independent model tester of the credential and monitoring fixes.

**How it showed.** `backup_age_seconds` was 0.05 after each push, while the snapshot was 22 s old.

**Cause.** The leader replaced a snapshot time in the future by the current time.

**Fix.** The limit is the current time minus the monotonic age of the newest snapshot. A recorded backup time in the future is ignored. After a step that is shorter than the recorded age, the age is still too low by that step.

**Cost.** None.

**Test.** `a_repeated_backup_keeps_its_age_after_the_clock_is_stepped_back`.
