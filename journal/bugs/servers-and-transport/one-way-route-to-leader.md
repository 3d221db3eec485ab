# Faults of gateways alone caused a rollback

**Found by** the simulator, and on real processes by an independent model tester of clients' records, at `failure.timeout_ms=500`.

**Cause.** A node sent direct copies to the leader only while it heard nothing through the routers. If only its own messages were lost, it sent none, and the routers'
failover took longer than the timeout. It could not answer the leader's copies with copies, since the leader answers those too.
In the simulator, late duplicates also made a broken route seem to work.

**Fix.** The leader's port adds an explicit request to its copies for a silent node. The node sends copies for one heartbeat period after each. Between a server and
the leader, only a heartbeat that is not older than the last one counts as a sign of a working route.

**Tests.** `a_server_that_only_receives_through_the_routers_reports_directly`, and `two_gateways_that_only_send_cause_no_rollback_at_a_short_timeout`, which has the fault of the failing seed.

**Cost.** A new message between ports, sent only beside direct copies. After a change of leader, the nodes whose turn it is also answer directly.
