# A stalled transfer log dropped durable records

**Found by** an independent model tester.

**How it showed.** The log's syncs blocked for 16 s on three stores, or the host was only busy. An account then lacked 18 to 54% of its records for good.

**Cause.** Above 128 MiB of waiting sections a store dropped further ones, and left them to a repair from peers that had dropped the same. It held their archive file for at most 60 s,
and never read it again. Other exits had the same form: 64 MiB of unsaved entries, 4 million queued blocks, 60 failed reads, and a directory that could not be listed.

**Fix.** One rule, in `held_files.rs`: a file stays until synced segments cover its sections, and a section that is not in memory is read from its file again. Each limit now only defers.
No holes are punched into a held file. A lack of space is the one other exit, and it writes `transfers-evicted-E`.

| Option | Outcome |
|---|---|
| Queue a reference to each block that is not copied | Memory grows with the stall, and the blocks count as live for compaction. Not built. |
| Scan each file's directories before its removal | It reads every log again without any fault. Not built. |
| **Mark the file, and scan one marked file at a time** | Memory is bounded by the number of files. |

**Tests.** `sections_that_arrive_while_jobs_hang_are_read_from_their_files`, `a_store_whose_extraction_hangs_saves_snapshots_keeps_its_logs_and_answers_pending`.

**Cost.** While a store's log cannot be saved, its archive files accumulate, up to half of the space that would make the disk low, and a restart scans them. The eviction marker needs the log's job,
so a crash while that hangs on a full disk leaves a gap that is not called expired.
