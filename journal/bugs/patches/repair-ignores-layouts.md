# `repair component` and `snapshot history` misread a row of another layout

**Found by.** An independent model tester of backups, restores, repairs and patches.

**How it showed.** An undone patch and its correction both used version 1, as `u64` and as `i64`. A repair from the abandoned
world turned 25 into -13, and the history showed -13.

**Cause.** Both commands decoded a row by its tag and version alone.

**Fix.** Both compare the layout that the row's snapshot recorded with the current one. A repair takes that from a new snapshot,
since the command's binary need not be the servers'. The history leaves such a row in `payload`.

**Test.** `a_row_of_another_layout_is_not_repaired_or_shown`.

**Cost.** A repair waits for one more snapshot, and both commands read one more shard for each snapshot that they use.
