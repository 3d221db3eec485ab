# Two branches of a fork disagree on one epoch of their common history (partly open)

**Found by** a model developer, in seed 9100496 with `--disasters stale-cold-start,restore-tree`, and in 9200756 with `--disasters stale-cold-start,lost-quorum --evictions`. An earlier seed had the same symptom, and was not recorded.

**How it showed.** The records between snapshots 9 and 10 did not add up to their difference.

**Cause.** One branch abandoned epoch 10 in a rollback, so its next delta covers epochs 10 to 26 and has no record of 10. A cold start from older disks completed epoch 10, in the same history.

| The operator chooses | Effect |
|---|---|
| The first branch | The stores with old disks have the records of epoch 10. The lineage takes it for an ancestor, so they are not marked as revoked. |
| The second branch | The late store answers that epoch 10 has no records, and a reader that asks it first sees no gap. |

**Rejected.** Each of these changes a stored format.

| Option | Obstacle |
|---|---|
| Coverage omits skipped epochs | They become gaps, unless the lineage lists every rollback for as long as the log keeps records. The placement has only the last 32. |
| The fork moves the first branch's later epochs to a new history | Stores void the layers of epochs that change their history, and records and sessions name the old one. |
| An epoch that a cold start completes has its records in the new history | The lineage must record those epochs, and the other branch may have completed the same one under the old name. |

**Fix.** Only the recovery of the fork sees both branches. It compares the end of each history in one branch's lineage with the other's `generation_ends`, and records the
difference in the placement as *disputed epochs*. That is a field with a default, so no format changes. Two rules use it:

- A disputed epoch is no ancestor of a later epoch of its history. Its records are thus revoked while the world continues the branch that skipped it, also after later restores.
- A reader accepts a store's coverage of a disputed epoch and shard only with an entry. It asks the other stores, and reports a gap if none has one.

`transfers follow` lists the revoked ranges in `revoked_epochs`. An `after_epoch` cannot express them, and a new field in `revocations` would make an older consumer revoke the whole chosen branch.
A cursor that has passed the epochs gets a gap. Repeating their records would duplicate them in a consumer that saves its cursor with its data.

**Tests.** `the_records_of_a_disputed_epoch_are_revoked_unless_the_chosen_branch_has_completed_it`, `a_late_store_does_not_prove_that_a_disputed_epoch_has_no_records`,
`a_fork_has_no_disputed_epoch_if_both_branches_have_completed_the_same_ones`, and two of the cursor in `feed.rs`. They replace two expected failures, which demanded a log without a gap.
The simulator's check accepts a gap in disputed epochs, [within limits](../tests/disputed-epochs-excuse-themselves.md). A tester chose each branch of such a fork on real processes, and the records matched the exports.

**Cost.** A shard without records in those epochs has a gap there until they expire, as `known_issue_a_shard_without_records_in_a_disputed_epoch_has_no_gap` shows. The stores of the first branch do not copy the records, and a new store may copy their empty coverage.
The records can thus have fewer than three copies, and their loss shows as that gap.

**Open.** Nothing is recorded if the recovery has no placement of the first branch, as after `--accept-data-loss`, or if that branch has had over 32 generations since. Its list of ends may then have holes, and
a guess could revoke valid records. The second case needs a lineage with every rollback. Neither has a test.
