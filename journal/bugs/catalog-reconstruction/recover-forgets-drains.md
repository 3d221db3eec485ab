# `manager recover` forgot drains that only the lost catalogs had

**Found by** a reading of every field of the catalog, after [the loss of quarantines](recover-releases-quarantine.md).

**How it showed.** After the loss of every current catalog, a drained server got shards again. Stopping it then cost a rollback. Nothing durable was lost.

**Cause.** Drains are not in the placement, so no store saved them.

**Fix.** The leader sends the stores a `RecoveryRecord`, which they save in `recovery`. A recovery takes the drains of the newest record, unless its catalog is newer.
Real processes failed before the fix, and passed after it.

**Tests.** `a_drain_and_its_end_outlive_every_catalog`, `a_recovery_takes_the_drains_of_the_catalog_or_the_stores_whichever_is_newer`.

**Cost.** `recovery` has version 2, and each store rewrites it after a rollback and a change of leader. The leader repeats the record to one store in each heartbeat.

A recovery still forgets probations, the drain of a `machine restart`, unfinished removals, the time of the last backup, and the builds under which a handler was fatal.
