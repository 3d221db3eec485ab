# One read of wrong bytes made a store give up an intact file

**Found by** an independent model tester of the core under faults.

**How it showed.** Reads returned wrong bytes for 1.5 s while the stores started. The cluster stayed `blocked`, and `manager recover` asked for `--accept-data-loss`,
until the stores restarted.

**Cause.** [The earlier fix](store-never-reads-again.md) repeated only reads that returned an error, and not `ENOENT`. A failed checksum was final. One such
read could also pass for a torn write, which let the store prove to a recovery that a snapshot did not exist, or hide the fence of a recovery.

**Fix.** Scans, blocks, scrubbing and record files read a second time before they report damage. Files that are still invalid at the start, and `pins`, are read
again in the background until the store is whole without them. `ENOENT` counts as a removal only if a listing confirms it.

**Tests.** `no_single_read_of_wrong_bytes_changes_what_a_store_reports_at_its_start`, `a_store_serves_the_files_that_returned_wrong_bytes_for_seconds_after_its_start`,
`one_read_of_wrong_bytes_fails_no_fetch`, `a_listed_file_whose_reads_fail_with_enoent_is_reported_and_later_served`,
`pins_that_were_damaged_at_the_start_are_read_again`, `no_single_read_of_wrong_bytes_marks_a_file_with_holes_as_damaged`.

**Cost.** A start scans a torn file twice.

**Left open, and [fixed later](lost-write-taken-for-torn.md).** While the end of a file keeps reading as zeros, or as no frame at all, and `pins` reads correctly, the store takes that for a
[torn write](corrupt-last-write.md). A power loss leaves the same bytes.
