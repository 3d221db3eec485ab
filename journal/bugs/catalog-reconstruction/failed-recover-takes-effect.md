# A `manager recover` that had failed took effect later

**Found by** independent model testers of the managers, and of a design review's suspects.

| How it showed | Cause | Fix |
|---|---|---|
| A rejected `--history` revoked durable payments 15 s later. | The leader kept the choice for good. | A choice counts for one review, and the command repeats it while it runs. |
| The start of a manager deposed a working leader. | A forced manager waited for the other survivors without a limit. | After 10 s, before the command's own timeout, it continues as an ordinary restart. |
| After the next cold start, every `hello` got `replaced`. | The waiting manager had passed its wall-clock term to the others. Connection ids add the Raft term to the history's first epoch, so they exceeded those of every later history. | The term is raised only when the quorum is forced. |

A forced leader that stops before its recovery can still leave its term to the old managers. So above 2²⁸ terms, the low bits of the term move
into the connection's counter, which keeps the order and stays below the 2³⁰ epochs that a history skips. Connections that an earlier build has already saved
with such a term locked their actors out. Ignoring such an id at `hello` would not be enough, since the saved sessions and the clients' `resume` tokens are ordered by the same ids.
So the next connection evicts that actor's sessions, whose clients get `session_expired` once (`a_saved_connection_with_a_wall_clock_term_locks_no_actor_out`).

**Tests.** `a_choice_that_is_no_longer_repeated_takes_no_effect`, `a_recovery_that_has_timed_out_forces_no_quorum_later`,
`a_waiting_recovery_passes_no_wall_clock_term_to_the_other_managers`, `the_connections_of_a_history_precede_those_of_the_next_despite_a_wall_clock_term`.

**Cost.** Every survivor must be running within 10 s of the command on the first one's machine.
