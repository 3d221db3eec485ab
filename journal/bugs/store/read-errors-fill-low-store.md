# Transient read errors in an oversized file fill a store

**Found by** an independent model tester of disk faults.

**How it showed.** Three stores were low on space, each with a file that was larger than its free space. After 30% of their reads had failed for 10 s, they filled their disks.
No action became durable for 80 s, nor after their restart, in 6 of 6 runs. Wrong bytes have the same effect. Without an oversized file, 3 of 3 runs passed.

**Cause.** One failed read marks a file as damaged, and nothing clears the mark. Compaction copies the file's blocks until the disk is full, but cannot empty it.
No holes are punched in a damaged file, so the copied blocks are not freed.

**Why it is open.** It was found too late for a safe fix, and none was built. Holes in a damaged file could destroy blocks that were only misread, and a rewritten `FILE.holes`
would omit the ranges of a damaged one. Clearing the mark requires a verification of the whole file, and the removal of `FILE.damaged`.

**Test.** `known_issue_transient_read_errors_in_an_oversized_file_do_not_fill_a_store`.

**Fixed later** by [one damage state](../../decisions/store-damage.md): a verification clears the mark, and a damaged file drains only if it fits.
