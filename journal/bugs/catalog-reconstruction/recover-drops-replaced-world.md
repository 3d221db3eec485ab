# `manager recover` from an outdated catalog deleted `before-restore-of-ID`

**Found by** an independent model tester of the operator's tools.

**How it showed.** A command read the newest snapshot of a blocked world, one manager stopped, and a restore then retained that snapshot. After a recovery from that manager it was not listed, and a minute later it was gone.

**Cause.** A recovery adopted only the pinned snapshots that the catalog lacked. This catalog had it, under a reader's hold, which expired.

**Fix.** A snapshot that a store records as retained by an operator replaces a reader's or the policy's hold.

**Test.** `a_snapshot_that_an_operator_has_retained_replaces_a_weaker_hold_of_an_outdated_catalog`.

**Cost.** None.
