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

**After the fix.** An independent model tester of this fix found two faults in it. After a partition of 25 s, an idle
client stayed connected without views, since its gateway never got the one notice. A gateway now attaches a connection
again after 12 s without an event (`an_idle_connection_that_its_server_no_longer_checks_attaches_again`). An old count
of unanswered checks also closed a later connection, and now expires.
