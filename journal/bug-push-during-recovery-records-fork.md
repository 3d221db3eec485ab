# A push against an outdated catalog recorded a fork that did not exist

**Found by** an independent model tester of backups and upgrades.

**How it showed.** While the cluster asked for `manager recover`, a push advised `backup restore` and wrote `forks/ID.json`. After a lossless recovery, `backup list` still warned of two clusters.

**Cause.** The push took the lineage of the outdated catalog for the world's.

**Fix.** If that lineage lacks the cluster's own newest copy while the catalog is stale, or the cluster is starting or recovering, the push fails without a marker. Without any placement it gives the reason for which the cluster is blocked.

**Test.** `a_push_records_no_fork_while_the_catalog_is_outdated`.

**Cost.** A real fork is not recorded by a push during a start or a rollback, but by the next one.
