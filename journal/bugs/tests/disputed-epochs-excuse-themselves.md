# The product defined the simulator's excuse for disputed epochs

**Found by** an independent model reviewer of the tests.

**How it showed.** No run failed. The check of the transfer log excused every gap in the placement's [disputed epochs](../transfer-log/branches-disagree-on-an-epoch.md), so a range that was too wide would have hidden lost records.

**Cause.** The excuse came from the product. A shard without records also has a gap in those epochs, and any gap skipped both the sums between two snapshots and the check of repairs.

**Fix.** The checker records the epochs that each rollback skips. Each disputed epoch must be one of them, and a snapshot of another branch must cover it.
The sums and the pairs of records must then match despite such a gap, unless a recorded loss or expiry explains it. The repairs are checked too.

**Test.** Every random schedule, of which seeds 1646 and 9100496 with `--disasters stale-cold-start,restore-tree` have disputed epochs.
`the_records_of_a_disputed_epoch_are_revoked_unless_the_chosen_branch_has_completed_it` now requires the exact range, and no gap in the shards of the payment.

**Cost.** None in the product.
