# Nothing excluded an undrain, or another machine's restart, during `machine restart`

**Found by** a model's review of `bug-overlapping-restarts-roll-back.md`, and then shown on real processes.

**How it showed.** Restarts of two of three machines killed two managers within 0.1 s, and two stores within 0.2 s. With a restart's `kill` call delayed by 5 s, a `machine undrain` in that time
rolled the world back.

**Cause.** A restart checked the cluster's health and its drain, and then killed. Its lock was a file of its own host.

**Fix.** The leader grants one machine at a time a lease. Another restart waits for it, and so does an undrain of that machine. The catalog has the holder, because a restart may kill the leader.
The command renews the lease every second and before each kill. After 15 s without a renewal a waiting request ends it, and the restart then fails instead of killing.

Refusing a restart while another machine is drained for one was rejected: a machine without servers, or one that an operator has drained, has no such record, and an interrupted restart would block all others.

**Tests.** `concurrent_restarts_of_two_machines_take_turns`, `an_undrain_waits_until_a_running_restart_has_replaced_the_server`, `a_paused_restart_loses_its_lease_and_then_kills_no_node`.

**Cost.** A new request in the protocol. After a killed restart, an undrain or another machine's restart waits up to 15 s. As with any lease, a pause of over 15 s
between a renewal and the signal that follows it is not covered. That kill costs what a crash of those nodes does.

**Open.** `known_issue_a_restart_that_is_paused_just_before_a_kill_omits_it_without_its_lease` shows that case. A further check only moves the pause, since a signal carries no condition.
The node itself would have to check the lease and exit, which needs a new request and does not end a node that hangs. That was not attempted.

**Later,** the supervisor took over the kill, and that test passes. A pause of the supervisor itself stays open: `known_issue_a_supervisor_that_is_paused_just_before_a_kill_causes_no_rollback`.
