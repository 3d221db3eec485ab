# `down` took a machine between two restarts for stopped

**Found by** a model's review of the fix for `bug-down-leaves-nodes.md`, and then shown on real processes.

**How it showed.** Every node of a remote machine had been killed. `down --machine` printed `Stopped machine-2` and exited with 0, and the machine's supervisor then started all four nodes.

**Cause.** Only a running node can receive `Stop` and mark its machine as stopped. A refused connection counted as a stop.

**Fix.** `down` first asks the stores and managers of the remote machines. To a machine on which none answers, it repeats `Stop` for the supervisor's longest restart delay and 2 s more.
The first node that restarts then stops the machine. A listener in the supervisor would need no wait, but a new port on every host.

**Test.** `down_stops_a_machine_on_which_every_node_waits_for_its_restart`.

**Cost.** `down` takes 12 s longer if a remote machine is already stopped, or does not answer within 1 s. A machine whose nodes cannot start listening in that time still looks stopped, like one whose
service manager restarts the supervisor later.

**Open.** From outside, such a machine and a stopped one both refuse every connection, so a longer wait only moves the limit. A fix needs a port for the supervisor, or a record
of each clean stop in the catalog, without which `down` would fail. Neither was built.
`known_issue_down_does_not_succeed_for_a_machine_whose_nodes_restart_after_its_wait` is expected to fail.
