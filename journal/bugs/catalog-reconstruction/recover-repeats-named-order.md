# `manager recover` gave a snapshot's name to a second one

**Found by** an independent model tester of the recovery's fixes.

**How it showed.** A manager stopped while `snapshot create --name` waited. After a later recovery from that manager, two snapshots had the name.

**Cause.** Its catalog still had the pending order, which the recovered world's first snapshot finished again.

**Fix.** A recovery that continues from another snapshot than the catalog's newest fails the pending named orders. Pending restores and full snapshots already failed.

**Test.** `a_recovery_does_not_repeat_an_order_that_the_lost_managers_have_finished`.

**Cost.** A command that still waits during such a recovery fails, and must be repeated.
