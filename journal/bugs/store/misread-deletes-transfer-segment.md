# A misread at a start deleted transfer records

**Found by** the random schedules, once a `StorageOutage` no longer excused every gap: 5 of 1,500 seeds failed, and one of them through lost files.

| Cause | Fix |
|---|---|
| A scan took the first invalid page of a segment for a torn one. The next save indexed the frames before it, or removed a segment that had none. An index that was misread too did not protect it. | Each save reads that page again, for about an hour. Until then the segment is neither indexed nor removed, and it is opened again if the page is valid. |
| A merged delta was unreadable at the start, and garbage collection dropped it. The file then passed its verification, which offered only the indexed blocks for extraction. | It offers the others too. |

One store repairs either loss from its peers, so both needed wrong bytes on every replica at once.

**Tests.** `segments_that_are_misread_at_a_start_are_whole_once_the_disk_recovers`, and seed 31 of the first seeds.

## A misread that outlasts the archive's repair

The archive deleted a file that stayed unreadable as soon as no snapshot needed it, even if it had records that were not saved before the restart. A misread of 10 s on every store lost them.

| Option | Result |
|---|---|
| Keep the file marked as damaged | It keeps the store's `read_error`, for which a cold start waits, so the log could block the world. |
| Hold only a reference to it | The next startup scan marks it as damaged again, with the same effect. |
| **Hold it, and create `FILE.released`** | The startup scan skips it. The transfer log scans its frame directories, after an eighth of its age or 1 s, and extracts the deltas that it lacks. |

The epochs of unread frames are unknown, so the file stays until the store's log has no gap at all. A permanent gap, such as the time before an upgrade, therefore keeps each damaged log for
the whole limit, which is an hour in each process. Low space ends that at once.

The simulator used to excuse a gap after any damage on two stores. Now each of them must also have had a flipped bit on its disk, or a full disk.

**Tests.** `unsaved_records_outlive_a_long_misread_on_every_store`, `a_released_log_outlives_a_cold_start_and_does_not_delay_it`, and those in `released_logs.rs`.

**Not covered.** A delta whose blocks are in two files is not joined if only one of them is misread. A store that is in no replica group keeps no released log.
