# `transfers follow` waited for a damaged segment that nothing named

**Found by** an independent model tester.

**How it showed.** One bit of the newest segment was flipped on every store. The follower waited, as documented, but neither a log nor `status` named the file to delete.

**Cause.** An invalid page in an unindexed segment is usually torn, so the store logged it only at `debug`, even while it answered that the page may hide records. `damaged_segment_count` omitted such segments.

**Fix.** The store lists every segment and archive file that it cannot read, and that may have records which its log lacks. After 10 s it logs each once, and `status` names up to 8 for each store. The delay lets a repair replace a torn page without a warning.

**Test.** `the_status_names_an_unindexed_segment_for_as_long_as_it_may_hide_records`, and `a_delta_in_two_files_is_joined_after_one_of_them_was_misread` for archive files.

**Cost.** A new field in the store's status message. No stored format changes.
