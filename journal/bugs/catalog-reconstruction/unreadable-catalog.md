# A read error in a manager's log blocked a cold start

**Found by** an independent model tester of the core.

**How it showed.** Reads of one `catalog.log` failed with EIO. That manager exited at every start, and with three voters the world stayed blocked, although two
intact logs ran. The same file with flipped bits needed no operator.

**Cause.** The error ended the process, whereas a failed checksum counts as an empty disk.

**Fix.** The manager starts, reads again every 0.5 s, and answers no peer meanwhile. After 5 s it copies the peers' log by the restart rule, provided that none
of them has an empty one. Counting the error as an empty disk at once would let a passing error on a shared volume overwrite two intact logs with a lagging one.

**Tests.** `a_manager_that_cannot_read_its_log_copies_that_of_its_peers`, `two_unreadable_logs_are_kept_until_they_can_be_read`.

**Cost.** Such a start takes 5 s longer. An unreadable log uses up the one stale disk that a restart tolerates.
