# Two checks excused more than their cause explains

**Found by** an independent model tester of the core, by reading.

**How it showed.** It did not show in a run. The checker accepted any warning of corrupt blocks after one `fail_reads` fault. The simulator accepted a
second restore after a repeated `RestoreSnapshotOnce`.

**Cause.** Each new cause was added to the rule of an older one that explains more.

**Fix.** Failed reads explain only the warnings of their own store, with the counts up to the first status that starts a second after the fault's end, since a count reaches the leader with a delay. All `RestoreSnapshotOnce`
requests for one snapshot explain one restore.

**Tests.** The cases of `warn_after_failed_reads` in `checker/tests/test_checks.py`, and `repeated_requests_to_restore_a_snapshot_once_explain_one_restore`.

**Cost.** None in the product.
