# Timeouts and low space deleted files that had the only copy of records

**Found by** an independent model tester, after [an earlier fix](../store/misread-deletes-transfer-segment.md) had listed these cases as open.

**How it showed.** Three stores that were low on space restarted, and misread their newest log for 10 s. All deleted it, although it took a few KiB, and 20 durable payments were gone.

**Cause.** A store kept an unreadable log for an hour, not at all while space was low, and only for the groups that it was still in. It dropped the pieces of a delta whose other file was unreadable.
A misread segment counted as torn after an hour.

**Fix.** The file stays until the store's own segments have every epoch that it may have, and repair fetches those even for groups that the store has left. Pieces wait for the other file.
An invalid page of a segment counts as torn only while it can hide no gap.

The epochs of unread frames are unknown. Without a bound, the permanent gap before an upgrade would keep each corrupt log, and stop each follower, until it expires.

| Bound | Outcome |
|---|---|
| The leader proves that two stores have the file's epochs | A replica's reported epoch skips gaps and counts memory, so it needs a new number and a record of permanent gaps. Not built. |
| The end of the segments at the start | Wrong after a second restart, when later epochs have been saved. Not built. |
| **`transfers-saved-E`, written about once a minute** | A file that is damaged after its sections were saved is not kept at all. |

**Tests.** `a_released_log_stays_when_space_is_low_and_is_evicted_when_the_disk_is_full`, `a_released_log_is_no_damage_after_a_restart_and_stays_until_the_log_has_its_epochs`,
`stores_that_have_left_their_group_keep_a_misread_log`, `a_delta_in_two_files_is_joined_after_one_of_them_was_misread`, `a_misread_segment_that_may_hide_a_gap_never_counts_as_torn`,
`a_log_that_is_corrupt_at_the_start_is_not_kept_for_an_older_permanent_gap`.

**Cost.** One more empty file, which earlier releases ignore, and a directory sync a minute. A file that is corrupt on every store stays until its epochs expire.
