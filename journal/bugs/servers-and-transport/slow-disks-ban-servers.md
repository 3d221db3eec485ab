# Two slow disks of one group got healthy servers banned

**Found by** an independent model tester of the core.

**How it showed.** With syncs of 2.8 s the leader banned the servers that wrote to those stores, and rolled back.

**Cause.** Each store reported an error only for the last 0.8 s of a frame, so the group seemed to keep its quorum, and neither was
replaced.

**Fix.** The error lasts until a frame takes less than the failure timeout.

**Test.** `a_disk_whose_syncs_all_exceed_the_timeout_is_failing_without_interruption`.

**Cost.** A single such store is now replaced too.
