# A push made the backup go back in time

**Found by.** An independent model tester.

**How it showed.** In a lightly loaded world, the follower's own push ended with a copy of the then newest snapshot. The segments that had been written during that push could
no longer be read, even with `--snapshot`, and a restore lacked payments that the follower had printed.

**Cause.** Only the segments that start at the newest copy counted, and none passed through that one. An operator's push beside a follower had the same effect.

**Fix.** `backup/restore_point.rs` has the one answer to what a restore returns: the last snapshot that descends from the newest copy, reached from whichever copy its segments continue.
`restore`, `verify`, `list`, `push`, `follow`, `prune` and the age metric use it. A prune keeps the copy that those segments continue. A follower's push no longer copies an idle world's last snapshot, which its segments have.

**Rejected.** Letting the push skip such a copy, or write a segment from it. Either races with a follower in another process, and the rule of the reader does not.

**Test.** `a_copy_through_which_no_segment_passes_hides_no_segment`.

**Cost.** A prune lists the segments once more. No format has changed.
