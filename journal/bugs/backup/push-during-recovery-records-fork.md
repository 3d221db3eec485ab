# A push against an outdated catalog recorded a fork that did not exist

**Found by** an independent model tester of backups and upgrades.

**How it showed.** While the cluster asked for `manager recover`, a push advised `backup restore` and wrote `forks/ID.json`. After a lossless recovery, `backup list` still warned of two clusters.

**Cause.** The push took the lineage of the outdated catalog for the world's.

**Fix.** If that lineage lacks the cluster's own newest copy and the world does not run, the push fails without a marker. Without any placement it gives the reason for which the cluster is blocked.
So does `snapshot list`, which printed an empty list during a recovery from empty catalogs.
The first version trusted a blocked leader whose status did not call the catalog stale. Its test then failed in 2 of 12 runs.

**Tests.** `a_push_records_no_fork_while_the_catalog_is_outdated`, `commands_name_the_recovery_that_has_not_rebuilt_the_catalog_yet`.

**Cost.** A real fork is recorded only by a push while the world runs.
