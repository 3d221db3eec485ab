# The restore of a lost snapshot blocked a healthy world

**Found by** independent model testers of the core and of the operator's tools.

**How it showed.** `status` reported that no running store had all of a snapshot. Its restore was accepted, and the world could not load.

**Cause.** The leader checked only that the catalog had the snapshot.

**Fix.** It refuses a snapshot that a running store reports as unavailable.

**Tests.** `a_snapshot_that_no_running_store_has_is_not_restored`.

**Cost.** A snapshot whose last copy is on a stopped store can be restored only once that store runs.
