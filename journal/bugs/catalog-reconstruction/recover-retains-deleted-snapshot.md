# `manager recover` from an outdated catalog retained a deleted snapshot again

**Found by** an independent model tester of the operator's tools, and seen once by one of the core.

**How it showed.** A named snapshot was deleted after a manager had stopped. After a recovery from that manager it was listed again.

**Cause.** A recovery released only what the stores no longer pinned, and a deleted snapshot stays pinned while a reader's lease lasts.

**Fix.** A recovery ends an operator's hold if the stores' newest record is later than the catalog and lacks the snapshot.

**Test.** `a_recovery_does_not_retain_a_deleted_snapshot_that_a_reader_pins`, which also shows that an earlier record deletes nothing.

**Cost.** None.

## With a catalog that never had the snapshot

**Found by** an independent model tester of the recovery's fixes, 254 times in 537 recoveries, repeats included.

**Cause.** A recovery retained every pin that its catalog lacked, since it could not tell a reader's pin from a periodic snapshot. Also, `snapshot delete` returned before any store knew of it.

**Fix.** The stores' record also lists the snapshots that are pinned only for readers, without `is_retained`, so the file's format is unchanged. Within one history that state is final,
and a recovery of that history adopts it. `snapshot delete` waits up to 5 s until two stores have synced the record.

**Tests.** `a_deletion_outlives_every_current_catalog_from_its_reply_on`, `a_recovery_retains_a_readers_pin_only_if_another_history_may_have_retained_it`.

**Cost.** A reader's pin rewrites `recovery` as well as `pins`. A pin is still retained on purpose where the record proves nothing: after a choice that gives up a branch or data,
or if no store has synced a record of the newest history. A restore may have retained the snapshot in those cases.
