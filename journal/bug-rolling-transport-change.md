# A rolling change of `transport.mode` rolled the world back

**Found by** an independent model tester of credentials, limits and monitoring.

**How it showed.** During the second `machine restart`, servers could not exchange messages, and the command outlasted its `--timeout`.

**Cause.** A node without routers and one that uses them cannot reach each other. The command's drain had no deadline.

**Fix.** Nodes report `transport.mode` and `transport.relay_count`. The command refuses to restart a machine whose file selects other routers than the running nodes use, and its drain fails after
`--timeout` without a moved shard. Making the two kinds of node work together was not tried, so a node that crashes between the edit and `down` still restarts with the new mode.

**Tests.** `a_rolling_restart_refuses_another_transport_mode`. Expected to fail: `known_issue_a_node_that_crashes_after_an_edit_keeps_the_transport_mode_of_the_others`.

**Cost.** Such a change needs `down` and `up`.
