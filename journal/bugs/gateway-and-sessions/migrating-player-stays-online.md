# A player that disconnected while it migrated stayed online

**Found by** an independent model tester of the game API and the clients.

**How it showed.** Of 12 such players, 3 had no `ClientDisconnected` after 1 s, and 1 after 12 s.

**Cause.** A `Detach` that missed its actor was dropped. The check that repairs this runs every 5 s in each shard, and an actor that keeps
migrating can miss every one. The same held after a rollback, and after the loss of a gateway.

**Fix.** Each arrival is checked too. A shard keeps a missed `Detach` for a period, in case its actor arrives. An actor takes the count of
its gateway's unanswered checks along. Forwarding the `Detach` as a message would have covered neither rollbacks nor lost gateways.

**Test.** `a_disconnect_during_a_migration_is_reported_at_once`, and the three `a_player_that_*` in `presence_tests.rs`.

**Cost.** One event and its answer for each migration of a connected actor. The count is a new row, and closes a migrating actor's
connection after 10 s of silence, not 15.
