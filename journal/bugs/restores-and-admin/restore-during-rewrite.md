# A restore during the rewrite of lost shards destroyed the only copy of the world

**Found by** an independent model tester of the stores' and the rounds' fixes.

**How it showed.** After two lost disks, the restore of a snapshot that had been on them was accepted. The servers freed their shards, and
no disk had either the target or `before-restore-of-ID`.

**Cause.** The leader refused only [a snapshot that a store had reported as lost](restore-of-lost-snapshot.md). A store reports that only
once it has the newest snapshot, which is after the rewrite.

**Fix.** Unless the world is blocked, a running store of each group must confirm the target and a recent snapshot. The request waits for that
as long as it waits for the world to be saved, and is then refused. A blocked world is exempt: without the newest snapshot no store confirms
anything, and the restore is the remedy.

**Test.** `a_running_world_is_not_replaced_by_a_snapshot_that_no_store_has_confirmed`.

**Cost.** A world that is not blocked cannot be restored while some group has no store that has caught up.

**Later.** That fix also exempted a group with under two running stores. [Another](restore-frees-only-copy.md) closed both gaps.
