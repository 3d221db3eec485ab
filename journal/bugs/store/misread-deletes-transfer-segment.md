# A misread at a start deleted transfer records

**Found by** the random schedules, once a `StorageOutage` no longer excused every gap: 5 of 1,500 seeds failed, and one of them through lost files.

| Cause | Fix |
|---|---|
| A scan took the first invalid page of a segment for a torn one. The next save indexed the frames before it, or removed a segment that had none. An index that was misread too did not protect it. | Each save reads that page again, for about an hour. Until then the segment is neither indexed nor removed, and it is opened again if the page is valid. |
| A merged delta was unreadable at the start, and garbage collection dropped it. The file then passed its verification, which offered only the indexed blocks for extraction. | It offers the others too. |

One store repairs either loss from its peers, so both needed wrong bytes on every replica at once.

**Tests.** `segments_that_are_misread_at_a_start_are_whole_once_the_disk_recovers`, and seed 31 of the first seeds.

**Open.** The archive deletes a file that stays unreadable once no snapshot needs it, even if it has records that were not saved before a restart. Keeping it would keep the
store's `read_error`, for which a cold start waits, so the log could block the world. A fix has to move the file out of the archive first.
See `known_issue_unsaved_records_outlive_a_long_misread_on_every_store`.
