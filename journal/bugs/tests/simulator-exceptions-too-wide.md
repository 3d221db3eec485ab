# The simulator's exceptions were wider than their causes

**Found by** independent model reviewers of changed tests.

**How it showed.** By reading. Each exception had been added for a seed that the checks wrongly rejected, and excused more than that seed needed.

**Fix.**

| Exception | Before | Now |
|---|---|---|
| A store with a lost file | For the rest of the run | While its disk has that file's sync marker. `Liveness` requires the repair. |
| A recovery waits 10 s instead of 3 s | For any `read_error` | For that of such a store |
| A rollback after a group's stores stop | Any number, until the cluster has recovered | One, before the next snapshot, while a handoff is at its last cut or 16 snapshots are open |
| A shard is joined from several disks | For any epoch that was read before, and any pin | When a recovery adopts a snapshot that once had a quorum. Only a pin that a recovery has adopted may be in pieces. |
| One copy of a base adopted with data loss | A chain in a cached index | A disk's present bytes yield the snapshot's rows |

**Tests.** Four falsified runs in `src/check/tests.rs`. Two deliberate defects ran on 24 seeds with `--faults file-loss,crash --disasters lost-quorum`.
A store that never releases a lost file failed 1 seed before, and 21 now. One that never clears its `read_error` failed none before, and 1 now.
Two attempts at a defect with a needless rollback caused none, so only the falsified run shows that check.

**Cost.** None in the product.
