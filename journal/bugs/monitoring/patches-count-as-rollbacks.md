# The dashboard and an alert called a patch or a clean restart a rollback

**Found by** an independent model tester.

**How it showed.** Three live patches made `WorldcutRepeatedRollbacks` page with "3 rollbacks in 10 minutes". The dashboard and the demo's page
announced a rollback after each patch, and the dashboard after `down` and `up`.

**Cause.** All three counted generations.

**Fix.** They use `ClusterStatus::list_lossy_rollbacks`, which omits patches and a cold start after a saved shutdown. That cold start now has its own cause.
The alert reads the new gauge `recent_rollbacks`. A counter was rejected: the catalog keeps only 128 generations, so a total would need a new stored field.

The manager recognizes a saved shutdown by the type lock, which that generation opened within 3 s of its last snapshot. That is an inference, and can err in both directions:

- A `down` whose backup copy takes longer, in a world that takes no snapshot meanwhile, still counts as a rollback.
- A `down` that fails although snapshots complete, or with a timeout below 3 s, does not count. `down` itself reports that failure.

[A field in `AllowTypeChange`](shutdown-result-was-inferred.md) has since replaced that inference.

**Test.** `only_a_generation_that_may_undo_an_action_counts_as_a_rollback`, `only_a_cold_start_after_a_saved_shutdown_is_no_rollback`, and a case in `prometheus-alerts.test.yml`.

**Cost.** The alert rules must be reloaded. No format has changed.
