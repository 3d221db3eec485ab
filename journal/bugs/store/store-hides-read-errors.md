# A store did not report that it had unread or lost files

**Found by** an independent model tester of stores and recovery after damage.

**How it showed.** `manager recover` counted a store with an unread log or a damaged `pins` as proof, and dropped durable payments or a
branch. The store overwrote that `pins` with a sibling history's.

**Cause.** The status had no way to say so, and a lost `pins` counted as an empty disk's, which any history covers.

**Fix.** The status has `read_error`. A store without its lineage joins only a history whose numbers have reached its own. One with unread
files joins no new history for 30 s, and stays fenced for as long if `recovery` is among them. My first version also reported a corrupt
block that had been repaired long before, and a simulated recovery then refused. Now a corrupt block counts only if no later snapshot
supersedes it. A corrupt last frame of an unclosed file has [its own entry](corrupt-last-write.md).

**Test.** `unreadable_pins_are_not_replaced_before_they_have_been_read`,
`a_store_that_has_lost_its_pins_stays_out_of_a_history_that_has_not_reached_its_snapshot`,
`a_corrupt_frame_is_reported_and_a_torn_one_is_not`, `the_fence_outlasts_a_start_at_which_its_file_cannot_be_read`.

**Cost.** One field in the status. A cold start that needs a store with a bad sector takes 30 s longer.
