# A store that stayed behind never fetched retained snapshots

**Found by** an independent model tester of the stores' fixes.

**How it showed.** With 600 ms added to one store's syncs, `machine remove` of another machine did not return. A retained snapshot stayed at two replicas.

**Cause.** Such a store always lacks the newest snapshot. That repair came first, and a shard has only one at a time. A delta that awaited the disk skipped the shard's pins too.

**Fix.** While its last log write took over `MAX_REPLICA_LAG` and snapshots complete without it, a store first repairs the pins before its newest snapshot.

**Test.** `a_store_that_stays_behind_repairs_its_pins`. The tester's removal takes 12 s.

**Cost.** Such a store falls further behind while it copies a pin.
