# A patch showed connected players as offline

**Found by** an independent model tester.

**How it showed.** A live patch closed the dungeons whose system ends them once `list_players` is empty.

**Cause.** `is_online` and both `list_players` required a connection of the current generation, and a server can tick before the gateways have attached theirs again.

**Fix.** They use the fact that `ClientDisconnected` reports: the connection's row is open.

**Rejected.** Holding the first tick until every gateway has attached its clients. A failed gateway would stop the world.

**Tests.** `a_player_is_online_from_a_new_generation_until_its_disconnect_is_reported` and `game_code_observes_the_same_with_and_without_moves`.

**Cost.** After a rollback, a restart or a restore, a client that does not return counts as online for 5 to 10 s.
