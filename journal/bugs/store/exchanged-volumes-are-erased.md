# Stores that started on each other's volumes erased the world

**Found by** an independent model tester of the core.

**How it showed.** The cluster was blocked, and within seconds each store deleted the shards that were assigned to others.

**Cause.** A store dropped a shard on the placement's word alone.

**Fix.** The directive says whether a quorum of every group holds all its snapshots, and a store drops a shard only once that has held for a
failure timeout. A node's name in its directory would not protect the volumes of earlier releases.

**Test.** `stores_that_start_on_each_others_disks_delete_nothing`.

**Cost.** While any group is below its quorum or lacks a retained snapshot, replaced stores keep their old shards.
