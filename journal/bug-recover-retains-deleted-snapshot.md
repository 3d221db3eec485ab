# `manager recover` from an outdated catalog retained a deleted snapshot again

**Found by** an independent model tester of the operator's tools, and seen once by one of the core.

**How it showed.** A named snapshot was deleted after a manager had stopped. After a recovery from that manager it was listed again.

**Cause.** A recovery released only what the stores no longer pinned, and a deleted snapshot stays pinned while a reader's lease lasts.

**Fix.** A recovery ends an operator's hold if the stores' newest record is later than the catalog and lacks the snapshot.

**Test.** `a_recovery_does_not_retain_a_deleted_snapshot_that_a_reader_pins`, which also shows that an earlier record deletes nothing.

**Cost.** None. Without that proof the snapshot is kept on purpose: after a choice between branches, or if it is the newest and the world has not changed since.
