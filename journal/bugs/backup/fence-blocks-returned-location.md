# A fence stopped the backups of the cluster to which a location was returned

**Found by** an independent model tester of [the fence](paused-push-undoes-take-over.md). No release had it.

**How it showed.** After a take-over had fenced a named snapshot, an operator deleted the other cluster's copies. Every push of the original failed on that snapshot.

**Cause.** The manual's procedure for that, which deletes the take-over's files by hand, omitted the new ones.

**Tried and undone.** A push deleted a fence that was older than its listing of the manifests. Another independent model tester showed that the listing can be outdated by then:
the slower of two pushes deleted the named copy that the other had committed, and a refused push let a paused one undo a second take-over. That was worse than the bug.

**Fix.** The procedure also deletes the fences, while no push runs. The first tester's script follows the earlier procedure, and so still fails.

**Test.** `only_an_operator_ends_a_fence`.

**Cost.** One more step in that procedure.
