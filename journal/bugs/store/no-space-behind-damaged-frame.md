# Two stores without space to move the blocks behind a damaged frame stop saving (open)

**Found by** a model developer, as a cost of [counting only what a restart would find](writes-follow-damaged-frame.md).

**Cause.** A startup scan ends at a damaged frame directory. The blocks behind it count only once compaction has copied them, and a nearly full store cannot.

**Fix.** None yet. These options were examined in the code, and none was built.

| Option | Obstacle |
|---|---|
| A small file with the offset of the next intact frame | The damaged frame's own blocks stay lost, and they are often a whole base. |
| A small file with the entries of the live blocks | It is a new stored format. Each verification would index the listed blocks again after garbage collection, so the file could never lose its last live block. The simulator's own reader of disks needs it too. |
| Moving a few blocks at a time, with a hole for each | Compaction plans whole files, a damaged file gets no holes, and not every file system has them. |

**Test.** `known_issue_two_stores_that_cannot_move_the_blocks_behind_a_damaged_frame_keep_saving`.
