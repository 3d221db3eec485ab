# A bulk submission of large actions ended in `lost`

**Found by** an independent model tester of the game API's fixes.

**How it showed.** On a healthy cluster, the Python SDK submitted 400 actions of 40 KiB whose handler took 5 ms. The gateway closed the connection twice with `overloaded`, and 302 actions were `lost`.

**Cause.** The SDKs limit the count of unfinished actions. The gateway also limited the bytes of those without a result, to 4 MiB, and closed a connection above that.

**Fix.** At that limit the gateway stops reading the socket until results arrive, and sends `pong` meanwhile. That also covers released SDKs and a studio's own clients, which pacing in each SDK would not.
The Rust SDK read nothing while it wrote, and left a gateway that took no frame for 2 s. It now does both at once, as the other SDKs did.

**Tests.** `a_connection_with_many_bytes_of_unanswered_actions_waits_and_loses_none`, `a_client_reads_results_while_its_gateway_reads_no_actions`.

**Cost.** A connection can exceed 4 MiB by what was read before the pause; the gateway's 256 MiB still closes it. Its inputs and subscriptions wait behind its actions, and so do later actions
if 4 MiB of earlier ones wait for a quarantined continuation. A released Rust SDK still reconnects if one write waits for its silence timeout.
