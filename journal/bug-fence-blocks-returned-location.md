# A fence stopped the backups of the cluster to which a location was returned

**Found by** an independent model tester of [the fence](bug-paused-push-undoes-take-over.md). No release had it.

**How it showed.** After a take-over had fenced a named snapshot, an operator deleted the other cluster's copies. Every push of the original failed on that snapshot.

**Cause.** Nothing ended a fence.

**Fix.** A push lists the fences before the manifests. If those show that it may write, it deletes such an earlier fence before it commits that id. A paused push never saw its own fence.

**Test.** `a_fence_does_not_stop_the_cluster_to_which_a_location_is_returned`.

**Cost.** One more listing in each pass.
