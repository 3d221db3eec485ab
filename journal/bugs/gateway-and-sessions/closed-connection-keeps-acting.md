# The queued actions of a banned player kept starting

**Found by** an independent model tester of the clients.

**How it showed.** A player pipelined 1,000 actions of 10 ms, and was banned after 1 s. Another 918 started over 38 s, and only then came `ClientDisconnected`. An ordinary close took as long.

**Cause.** `Detach` waited in the actor's queue, behind its actions and under its limits on rate and time. So did each repeat of it.

**Fix.** A `Detach` has a deadline of 20 ticks. The server then drops what is left of that connection's requests, and serves the `Detach` outside the actor's limits. That also holds if a full queue has dropped the `Detach`. To the session, a dropped request is a lost message, so a client that returns learns from `sync` which actions did not start.

Dropping the requests at once was rejected. A client's last action and its close often arrive in one batch, and that action has always run.

**Tests.** `the_backlog_of_a_closed_connection_ends_within_a_second` and `a_detach_that_a_full_queue_has_dropped_still_ends_the_backlog`. `the_last_actions_of_a_closed_connection_run` and `the_end_of_a_connection_drops_no_action_of_its_successor` check what must not change.

**Cost.** A client that closes with over 1 s of backlog loses the rest, whose outcome was already `unknown`. A banned player's queued actions can still start for that second.
