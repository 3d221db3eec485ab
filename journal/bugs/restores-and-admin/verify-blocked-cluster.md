# `snapshot verify` rejected every snapshot that could still be restored

**Found by.** An independent model tester of recovery.

**How it showed.** After two lost machines the runbook says to restore the newest snapshot that `snapshot verify` accepts. It
accepted none, although a restore worked.

**Cause.** It required a quorum of replicas, and a blocked cluster makes no new ones.

**Fix.** While the cluster is blocked, too few replicas are a warning as long as each shard has one that is intact. Otherwise they
stay a violation.

**Test.** `a_blocked_cluster_verifies_a_snapshot_that_has_one_replica`.

**Cost.** None.
