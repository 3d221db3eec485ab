# A full gateway answered no health check

**Found by** an independent model tester.

**How it showed.** At `gateway.max_connections`, `/healthz` and `/readyz` timed out. A liveness probe would restart the gateway with the most clients.

**Cause.** The limit applied at `accept`, before the request was known, so health checks waited in the listen backlog.

**Fix.** Up to 256 further connections are accepted, from the reserve of descriptors. A WebSocket handshake among them displaces an idle connection, or gets 503.
`/readyz` then answers 503 too, which keeps a load balancer from sending more clients.

**Test.** `a_full_gateway_answers_health_checks_and_refuses_handshakes`.
