# Public ports and DNS

## Idle connections

A manager accepted connections without a limit, and a gateway up to `gateway.max_connections` whatever `RLIMIT_NOFILE` was. A limit
alone protects the descriptors, but lets idle sockets fill it, and a timeout alone bounds nothing. So both ports share one listener
with a limit, at which a new connection displaces the one that has been idle the longest. Idle means no valid `hello` on a gateway, and no running handler on a
manager. A connection is safe for its first 0.5 s, or a burst of logins would displace its own handshakes.

## Plain HTTP and plain WebSockets

tungstenite closes on a request that is not an upgrade. nginx then tries every other gateway, and marks all as failed. hyper now reads the
request. The ticket is requested only after a valid upgrade, so health checks do not reach the leader.

Managers serve plain HTTP only to their own host. For gateways that would break every TLS proxy and LAN test, so private addresses are served too.

## DNS

The lookup was inside a connect timeout of at most 900 ms. Moving it out would still delay each redial, and so the detection of
a dead process, which relies on a refused connection. Addresses are therefore kept, and refreshed in the background. The cost is that attempts go
to a host's old address until a lookup ends. With only that change and a delay of 4 s the cluster ran, but `status` called it blocked; it now waits for the lookups first.

## Results

Three machines in one network namespace, one run each:

| Test | 0d98a56 | Now |
|---|---|---|
| nginx 1.22 with default failure settings: `GET /`, then a login | 502, 502 | 400, 101 |
| `/healthz` behind 3,000 idle connections, with 1,024 descriptors: manager, gateway | No answer in 8 s | 200 in 2.3 s and 2.7 s |
| `up` with a DNS delay of 1 s | Blocked | 3.9 s |
| `up` with a DNS delay of 4 s | Not run | 13.1 s |
