# One fast clock expired the whole transfer log

**Found by** an independent model tester, who read the code of the expiry.

**How it showed.** In a test of one store's files, a segment whose records were a year ahead removed every earlier one. Each replica gets the same records. It was not reproduced on processes, since the fault hook for clocks does not affect a server.

**Cause.** A store takes the earliest time in its newest segment for the present. After a store's start that segment is empty, so one record can set it.

**Fix.** Each segment makes the earlier ones older by at most a day.

**Tests.** `a_step_of_a_clock_expires_at_most_one_day_of_records`.

**Cost.** A world whose segments last over a day keeps its records for longer than `retention.transfer_days`. After a step, only the size limit applies until the real time has caught up.
