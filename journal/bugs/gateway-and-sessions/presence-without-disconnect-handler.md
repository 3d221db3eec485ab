# Players stayed online in a game without a disconnect handler

**Found by** an independent model tester of the game API.

**How it showed.** A player who logged out during a migration or a rollback kept earning a wage, and its next login ran
no `ClientConnected`.

**Cause.** The periodic check that repairs a lost `Detach` ran only if the game handled `ClientDisconnected`.
`is_online` and `ClientConnected` depend on it too.

**Fix.** The check always runs.

**Test.** `a_game_without_a_disconnect_handler_sees_every_login`.

**Cost.** One event for each connection every 5 s, in games that had none.
