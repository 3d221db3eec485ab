# `down` took a machine between two restarts for stopped

**Found by** a model's review of the fix for `bug-down-leaves-nodes.md`, and then shown on real processes.

**How it showed.** Every node of a remote machine had been killed. `down --machine` printed `Stopped machine-2` and exited with 0, and the machine's supervisor then started all four nodes.

**Cause.** Only a running node can receive `Stop` and mark its machine as stopped. A refused connection counted as a stop.

**First fix.** `down` repeated `Stop` to a machine on which no store or manager answered, for the supervisor's longest restart delay and 2 s more. The first node that restarts then stops the machine.
A machine whose nodes started later still looked stopped, and a longer wait only moves that limit.

**Fix.** `down` probes every node of the remote machines, and counts a machine as stopped only if one of its nodes answered just before the `Stop`. It waits for a restart as before, and then
exits with 1 and names the machine.

| Option | Why not |
|---|---|
| A listener in the supervisor | It needs a new port on every host, and misses a supervisor that a service manager is about to restart. |
| A record of each clean stop, in the catalog or the leader | A later `up` whose nodes never report leaves the record in place, so it proves nothing. |

`machine remove` did not wait at all, and so left no stop marker on such a machine, whose revoked nodes then ran on. It now waits too if no node answered before the removal. It only warns if none
restarts, since it must remove dead machines.

**Tests.** `down_stops_a_machine_on_which_every_node_waits_for_its_restart`, `down_does_not_succeed_for_a_machine_whose_nodes_restart_after_its_wait`,
`down_names_a_machine_that_does_not_confirm_its_stop_and_stops_the_others`, `a_removal_stops_a_machine_on_which_every_node_waits_for_its_restart`.

**Cost.** From outside, a remote machine that was stopped cleanly looks the same. `down` then takes 12 s longer and exits with 1, although it says that the snapshot has every accepted action, and
`machine remove` takes 12 s longer. An unreachable remote node delays `down` by a probe of 5 s, and `machine remove` by two of 3 s.
