# A store whose syncs fail intermittently is not replaced

**Found by** an independent model tester of disk faults, as a lead.

**How it showed.** With 30% of its syncs failing, a store was not replaced within 90 s. In one run it rejoined a group every 8 to 10 s.

**Cause.** One successful frame of the same size ends `disk_error`, and the leader measures a store's outage from its last status without one.
It also avoids a store as a new member for only one failure timeout after an error. A failed frame is never acknowledged.

**Fix.** [A decaying score](../../decisions/disk-scores.md).

**Test.** `a_store_with_a_tenth_of_its_writes_failing_is_replaced_and_stays_out`.
