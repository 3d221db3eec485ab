# `POST /api/snapshots` answered 409 while the cluster was blocked

**Found by** an independent model tester.

**How it showed.** With every store and one server down, the request got 409, a final refusal. The manual promises 503, which a job retries.

**Cause.** The leader fails such a request with a text, and the admin client took every such failure for a refusal.

**Fix.** The client no longer makes a `Rejection` of the leader's answer that the cluster is blocked, whatever the request.
It recognizes that answer by its prefix, which the test pins.

**Test.** `a_gateway_is_not_ready_without_servers_and_dead_nodes_have_no_values`.

**Cost.** None.
