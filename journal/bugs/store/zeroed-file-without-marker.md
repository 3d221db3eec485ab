# A file that lacked its sync marker and read as zeros gave no `read_error`

**Found by** an independent model tester of the store.

**How it showed.** The store omitted its newest snapshots without an error, so `manager recover` and a cold start could trust it.

**Cause.** A file had no [marker](lost-write-taken-for-torn.md) during its first write and during its removal. A startup scan therefore had to take any
invalid end of an unmarked file for a torn write.

**Fix.** In both periods the file is named `FILE.tmp`. Only a marker that does not count a frame now makes that frame torn.
A marker that is synced before the first append would also do, but each file's first write would take a third sync.

**Tests.** `a_last_frame_whose_sectors_were_erased_is_reported`, `a_file_without_a_valid_frame_is_reported_without_its_sync_marker`,
`no_interrupted_first_write_or_removal_of_a_torn_file_is_reported`.

**Cost.** Two renames for each file, and a second directory sync for each batch of removals. A torn write of an earlier release that has no marker
gives a `read_error` until the store has a newer snapshot.

**Limits.** A file that loses its marker and is also cut exactly between two frames looks like that of an old disk.
