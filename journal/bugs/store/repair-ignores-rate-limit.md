# Repair ignored its rate limit between infrequent snapshots

**Found by** an independent model tester of the five-minute interval.

**How it showed.** A rebuild ran at 70 MiB/s against a limit of 8.

**Cause.** Two seconds without a completion counted as a stall.

**Fix.** In a busy world only time with an open snapshot counts. The same rebuild now runs at 7 MiB/s.

**Test.** `a_repair_is_paced_between_infrequent_snapshots_until_one_is_awaited`.

**Cost.** Such a rebuild takes as long as the setting says.
