# A migration swapped `ClientConnected` and `ClientDisconnected`

**Found by** an independent model tester of the clients and the game API.

**How it showed.** Of 20 players who connected, migrated and left within a tick, 14 to 17 got `ClientConnected` last.

**Cause.** Both are timers, ordered by tick and id, and the next shard's tick or id can be lower.

**Fix.** A report is scheduled after the object's pending ones.

**Test.** `a_migration_to_a_shard_with_lower_timer_ids_keeps_the_order`.

**Cost.** A connect or a disconnect reads the object's timers, and can be reported a tick later.
