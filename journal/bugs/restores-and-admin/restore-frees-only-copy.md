# A restore could free shards that only the servers had

**Found by** a model's review of [the earlier fix](restore-during-rewrite.md).

**How it showed.** In tests of the manager. With a group's only running store behind, or in a blocked world, the restore started at once. The servers
freed their shards, and `before-restore-of-ID` was on no running store.

**Cause.** The earlier fix exempted a blocked world, and a group with under two running stores. A store without the newest snapshot also could not
confirm an older one.

**Fix.** Such a store reports the pins that it has. A running store must confirm each shard of the target and of the replaced world. The exceptions are:

| The world is blocked, and | The restore needs | Why |
|---|---|---|
| No server has an unconfirmed shard | Nothing | It frees no only copy. |
| Some shard is on no running store or server | The target | The replaced world cannot be completed, and the restore is the remedy. |

The wait also renews the lease of a target that is not retained, which could expire during it. A stale catalog needed no change, since it serves no request.

**Tests.** `a_restore_frees_no_shard_whose_only_running_store_lacks_it`, `a_restore_of_a_blocked_world_frees_no_shard_of_a_snapshot_that_can_still_be_saved`,
`the_remaining_shards_of_a_blocked_world_are_freed_only_for_a_confirmed_snapshot`, `a_snapshot_that_is_not_retained_stays_while_its_restore_waits_for_the_stores`.

**Cost.** One field in a store's status. A restore with every store of a group stopped is refused after its timeout, where it used to block until they returned.
Two tests of backups relied on that, and now stop two stores of three.
