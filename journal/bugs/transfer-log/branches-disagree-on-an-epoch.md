# Two branches of a fork disagree on one epoch of their common history (open)

**Found by** a model developer, in seed 9100496 with `--disasters stale-cold-start,restore-tree`, and in 9200756 with `--disasters stale-cold-start,lost-quorum --evictions`. An earlier seed had the same symptom, and was not recorded.

**How it showed.** The records between snapshots 9 and 10 did not add up to their difference.

**Cause.** One branch abandoned epoch 10 in a rollback, so its next delta covers epochs 10 to 26 and has no record of 10. A cold start from older disks completed epoch 10, in the same history.

| The operator chooses | Effect |
|---|---|
| The first branch | The stores with old disks have the records of epoch 10. The lineage takes it for an ancestor, so they are not marked as revoked. |
| The second branch | The late store answers that epoch 10 has no records, and a reader that asks it first sees no gap. |

**Fix.** None yet. Each option changes a stored format.

| Option | Obstacle |
|---|---|
| Coverage omits skipped epochs | They become gaps, unless the lineage lists every rollback for as long as the log keeps records. The placement has only the last 32. |
| The fork moves the first branch's later epochs to a new history | Stores void the layers of epochs that change their history, and records and sessions name the old one. |
| An epoch that a cold start completes has its records in the new history | The lineage must record those epochs, and the other branch may have completed the same one under the old name. This is the most promising. |

**Tests.** `known_issue_a_fork_revokes_the_records_of_an_epoch_that_the_chosen_branch_had_abandoned` and `known_issue_a_late_store_gets_the_records_of_an_epoch_that_only_its_branch_had_abandoned`.
