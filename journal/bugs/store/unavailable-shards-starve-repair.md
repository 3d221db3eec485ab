# Shards that no store supplied starved the repair of others

**Found by** the simulator, in seed 93000493 with `--server-count 32`. It was not shown on real processes.

**How it showed.** Six of eight stores were off. Servers rewrote the 84 shards that the other two lacked, but one of those never fetched three shards that the other had. No snapshot completed.

**Cause.** A store runs eight repairs at a time, and each of those 84 took seconds to fail. A failure lowered a shard's priority for only 30 s, which was less than one turn of all shards.

**Fix.** A failure counts for as long as the newest snapshot is missing. Among shards that have not failed, those with a new base come last.

**Test.** `shards_that_no_store_supplies_do_not_starve_the_repair_of_another`.

**Cost.** None.

Seed 93001740 with `--disasters lost-quorum,stale-cold-start,restore-tree` also failed at that commit. A disaster switched off a whole group during a handoff, and the leader rolled back
for a rewrite, as `docs/manager.md` lists. The check allows that only after wiped disks, and was left as strict.
