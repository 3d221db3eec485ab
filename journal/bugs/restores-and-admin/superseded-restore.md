# A superseded restore reported success, or disabled `up --restore`

**Found by** independent model testers of the operator's tools and of recovery after damage.

**How it showed.** Two overlapping restores both exited with 0 and named one snapshot, which had the contents of the second. And after a restore that was
taken back before it had loaded, `up --restore` of its snapshot did nothing.

**Cause.** Any later snapshot satisfied a restore's order, and any restore in the lineage counted as done.

**Fix.** A generation with another base fails the pending restores, which covers `manager recover` too. A restore counts only if a snapshot completed in its
history, or in one that a cold start began from the same base. A request that was waiting for a superseded restore fails. A first version did not record that failure in
the catalog, and the request's repeat then restored the snapshot again.

**Tests.** `a_superseded_restore_fails_and_does_not_count_for_a_request_to_restore_once`, `a_snapshot_whose_only_restore_was_superseded_is_restored_once`.

**Cost.** None.
