# A store took the loss of an acknowledged write for a torn one

**Found by** the model that wrote [the earlier fix](corrupt-last-write.md), which left it open.

**How it showed.** Every node was killed, the managers' disks and one store were lost, and the end of another store's log read as zeros. `manager recover`
exited with 0, and a durable payment was gone.

**Cause.** An interrupted append leaves a file short, or with sectors of zeros. So does damage to a synced frame, and nothing else on the disk told the two apart.

**Fix.** `FILE.synced` counts the file's synced frames by its length. It is synced after each frame, and before the acknowledgement. A start that finds
fewer intact frames reports `read_error`, so the store proves nothing to a recovery. On real processes the command now refuses, and
keeps the payment once the other store runs.

| Option | Why not |
|---|---|
| Report every torn write | `manager recover` would refuse after a plain power loss, and a file cut at a frame's start would still pass. |
| The synced length as the marker's contents | A disk that reads as zeros would hide it too. |
| The synced length in the marker's name | A rename for each frame breaks any copy or listing of a live directory. |
| No sync of the marker | The power loss that damages the frame would also undo its count. |

**The same marker ends another bug.** A store kept a file with a torn write until it was whole, even after compaction had emptied it. A full store may
need that space to become whole. A torn write after the counted frames now keeps no file.

**The managers need no marker.** A manager treats its `catalog.log` as possibly old at every start, so it catches up before it votes, whatever the file's end looks like.
`manager/tests/consensus/erased_log.rs` shows that, and that a voter with erased records does vote without the restart rule.

**Tests.** `a_last_frame_whose_sectors_were_erased_is_reported`, `a_power_loss_before_the_acknowledgement_of_a_write_is_no_loss`,
`a_store_that_is_behind_removes_an_emptied_file_with_a_torn_write`, `the_marker_of_a_file_that_was_never_durable_is_no_loss_and_is_removed`.

**Cost.** Each frame takes two syncs in sequence instead of one, so an action is durable one `fsync` later. A disk counts as failing once
each sync takes half a failure timeout, instead of a whole one. The archive has twice as many files.
On `workloads/faults/base.toml`, in three alternating runs on a shared host, the p99 of durable latency rose from 20 to 21 ms. With 200 ms added to every sync,
the benchmark's time to the next durable action rose from 433 to 1,033 ms (one run each).

**Limits.** A file of an earlier release has no marker, and is judged by its bytes until compaction replaces it. A file that disappeared whole counted as removed, until [a later fix](missing-file-despite-marker.md).

**Two torn logs without markers** still block a cold start, and no safe fix exists. Those two disks have the same bytes as two that acknowledged the frame and then lost its end, with the markers. The third store may lack any
acknowledged frame, and the catalog may be old, so nothing tells the cases apart. Starting would lose a durable action in the second. `known_issue_a_cold_start_ends_although_two_torn_logs_lack_their_sync_markers` shows it.
