# A store that could not read at its start never tried again

**Found by** an independent model tester of failing system calls, and an independent model tester of stores and recovery after damage.

**How it showed.** After a second of read errors, or a start on a read-only file system, the cluster stayed blocked until the stores
restarted.

**Cause.** Only the start scanned files, and each file was opened for appending even to read it.

**Fix.** A job repeats the scan from the frame that failed. Its last frame is written again before it counts, as at a start. Reads open
files read-only.

**Test.** `a_store_reports_keeps_and_later_serves_whichever_part_of_a_log_it_could_not_read`,
`a_read_needs_no_write_access_and_a_later_append_gets_it`.

**Cost.** A bad sector is read every 8 s until its file is removed.
