# Dead nodes kept their last values

**Found by** an independent model tester of the guards and monitoring.

**How it showed.** Sums of shards and connections counted a dead node's beside those of its successors.

**Cause.** The last report was exported until the node returned.

**Fix.** A node that is down has only `node_up`.

**Tests.** `a_gateway_is_not_ready_without_servers_and_dead_nodes_have_no_values`.

**Cost.** None.
