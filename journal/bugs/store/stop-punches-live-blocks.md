# A stop from another host made a store that was low on space free its live blocks

**Found by** an independent model tester of [the fix that added holes](full-store-stays-full.md). No release had it.

**How it showed.** `down --machine` reached three slow, nearly full stores while they made holes. Each shrank from 60 to 13 MiB, and every snapshot was lost.

**Cause.** A dropped block is garbage, and a stop drops the whole store. The job that makes holes ran on, and only then asked each file for its garbage.

**Fix.** The store chooses the ranges when it starts the job. A hole so has the same condition as the removal of a file: the running store has seen that nothing refers to the block.

A failed read of `FILE.holes` also made the holes count as corruption, and indexed blocks that the next start would skip. The file now counts as unread until that read succeeds.

**Tests.** `a_job_that_outlives_its_store_frees_no_live_block`, `a_file_is_not_scanned_until_the_record_of_its_holes_has_been_read`.

**Cost.** A store serves nothing from a file while it cannot read the record of its holes.
