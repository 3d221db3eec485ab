# A rolling change of `transport.mode` rolled the world back

**Found by** an independent model tester of credentials, limits and monitoring.

**How it showed.** During the second `machine restart`, servers could not exchange messages, and the command outlasted its `--timeout`.

**Cause.** A node without routers and one that uses them cannot reach each other. The command's drain had no deadline.

**Fix.** Nodes report `transport.mode` and `transport.relay_count`. The command refuses to restart a machine whose file selects other routers than the running nodes use, and its drain fails after
`--timeout` without a moved shard.

A node that crashed between the edit and `down` still restarted with the new mode, and was cut off. Nodes now take both settings from `run/routing.json`, which a start
replaces only if no node of the directory runs. If the settings have been edited and the cluster has other hosts, that start first asks the leader what they use.
A host that had never run, or that got no answer in 3 s, used its file, until [this fix](new-host-uses-edited-transport-mode.md).

**Tests.** `a_rolling_restart_refuses_another_transport_mode`, `a_node_that_crashes_after_an_edit_keeps_the_transport_mode_of_the_others` and
`a_host_that_restarts_after_an_edit_keeps_the_transport_mode_of_the_others`.

**Cost.** Such a change needs `down` and `up`, and that `up` takes 3 s longer on a host that finds no leader.
