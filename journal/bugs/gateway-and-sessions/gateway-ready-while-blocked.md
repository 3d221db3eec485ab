# A gateway was ready while the world was blocked

**Found by** an independent model tester of the guards and monitoring.

**How it showed.** With every server dead, `/readyz` stayed 200.

**Cause.** A generation that has run counts as running until the next starts, and none could.

**Fix.** Directives say whether the leader's state is blocked.

**Tests.** `a_gateway_is_not_ready_without_servers_and_dead_nodes_have_no_values`.

**Cost.** One byte in each directive. The leader computes its state four times a second.
