# The players of a gateway that never returned stayed online

**Found by** the model that wrote the sessions, which recorded it as a limit.

**How it showed.** After a gateway's machine was lost, `is_online` stayed true until the next rollback.

**Cause.** Only the gateway's own `Detach` closed a connection.

**Fix.** A gateway answers each check with a batch, even an empty one. A server closes the connections of a gateway that
has answered none for three periods. If that gateway returns, the connection has to attach again.

The same record listed an evicted session that reconnects without `resume`. A client that follows the protocol cannot
meet that: it sends no action before a `sync`, and sends `resume` after one.

**Test.** `the_players_of_a_gateway_that_never_answers_go_offline`, and `a_check_of_an_open_connection_gets_an_answer`.

**Cost.** One small message from a gateway for each shard that checks it, every 5 s.
