# `manager recover` forgets drains that only the lost catalogs had (open)

**Found by** a reading of every field of the catalog, after [the loss of quarantines](bug-recover-releases-quarantine.md).

**How it shows.** After the loss of every current catalog, a drained server gets shards again. Stopping it then costs a rollback. Nothing durable is lost.

**Cause.** Drains are not in the placement, so no store saves them. Neither are probations, unfinished removals, the time of the last backup, or the builds under which
a handler was fatal. Pins, names and restores are on the stores, and revocations in every directory.

**Fix.** None was built. The stores' file `recovery` could hold the drains, in a new version of its format.

**Test.** `known_issue_a_drain_outlives_every_catalog`, expected to fail.
