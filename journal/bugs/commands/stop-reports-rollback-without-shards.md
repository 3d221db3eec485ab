# A machine without shards exited with "the world may roll back"

**Found by** an independent model tester.

**How it showed.** In a run at full size, six machines moved their shards in 3 s, waited for the timeout, and exited with 1. No rollback followed.

**Cause.** The leader reported a copy that is retained for the new owner's cold rows as "shards remain".

**Fix.** Those are different obstacles. A stop still waits for the cold rows, but at the timeout it only warns, and exits with 0.

**Tests.** `a_stop_that_waits_only_for_cold_rows_reports_no_rollback`.

**Cost.** None.
