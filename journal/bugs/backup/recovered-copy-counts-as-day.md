# A `recovered-ID` copy used up a day of `backup prune --keep-daily`

**Found by** an independent model tester of backups and upgrades, from the code.

**How it showed.** With such a copy between those of the last two days, `--keep-daily 2` deleted the copy of the earlier day. The copy itself never expires, since it has a name.

**Cause.** `manager recover` records time 0 for a snapshot that only the stores know, and the prune counted 1 January 1970 as a day.

**Fix.** A copy with time 0 counts as no day.

**Test.** `a_recovered_copy_without_a_time_is_kept_and_counts_as_no_day`.

**Cost.** None.
