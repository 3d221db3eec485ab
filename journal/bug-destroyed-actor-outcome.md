# A client never learned that the action which destroyed its actor was durable

**Found by** an independent model tester of the game API.

**How it showed.** A character gave away its gold and destroyed itself. The client's next action closed the connection
with `unauthorized` before the snapshot completed.

**Cause.** The home shard refused a missing actor at once, although a rollback could bring it back, and the gateway
closed the connection with results still provisional.

**Fix.** A server remembers the objects that were destroyed since the newest complete snapshot, and has their requests
repeated. A gateway ignores the refusal while it has a result that is not yet durable.

**Still open:** a client that has to reconnect between that action and its notice gets the outcome unknown, because
results are rows of the object. Keeping them needs a tombstone at the home shard, and a rule for removing it.

**Test.** `a_destroyed_actor_is_refused_only_once_no_rollback_can_bring_it_back`, and
`the_action_that_destroys_an_actor_is_durable_before_the_actor_is_refused`.
`known_issue_a_client_that_reconnects_learns_that_it_destroyed_its_actor` shows the open case.

**Cost.** One map entry for each destruction until its snapshot completes. `unauthorized` waits for that snapshot.
