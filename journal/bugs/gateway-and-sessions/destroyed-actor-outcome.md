# A client never learned that the action which destroyed its actor was durable

**Found by** an independent model tester of the game API.

**How it showed.** A character gave away its gold and destroyed itself. The client's next action closed the connection
with `unauthorized` before the snapshot completed.

**Cause.** The home shard refused a missing actor at once, although a rollback could bring it back, and the gateway
closed the connection with results still provisional.

**Fix.** A server remembers the objects that were destroyed since the newest complete snapshot, and has their requests
repeated. A gateway ignores the refusal while it has a result that is not yet durable.

A client that had to reconnect between that action and its notice still got the outcome unknown, because results are rows of
the object. The home shard now keeps the last session's results in a tombstone for an hour of world time. It answers that session
only in a history that has all its actions, and starts none. With over 8 MiB of results there is no tombstone, since one step copies it.

**Test.** `a_destroyed_actor_is_refused_only_once_no_rollback_can_bring_it_back`, and
`the_action_that_destroys_an_actor_is_durable_before_the_actor_is_refused`.
For tombstones, `a_client_that_reconnects_learns_that_it_destroyed_its_actor` and
`a_tombstone_answers_only_its_own_session_and_history_until_it_expires`.

**Cost.** One map entry for each destruction until its snapshot completes. `unauthorized` waits for that snapshot.
A tombstone is a new row and a new kind of message.
