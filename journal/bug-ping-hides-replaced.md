# A suspended Rust or C# client can miss `replaced` behind a ping (open)

**Found by** a model's review of [an earlier fix](bug-fragment-pings-hide-replaced.md), and shown only with a scripted gateway.

**How it showed.** A client resumed with a WebSocket ping and then `replaced` in the buffer of a closed socket. It reconnected, which would displace the newer login.
A gateway sends such a ping after 20 to 40 s without a frame. Python and TypeScript stop.

**Cause.** By reading, those WebSocket libraries answer the ping inside the read, which fails once the peer has reset the connection.

**Tried.** Postponing the Rust SDK's own keepalive, which provokes that reset, still failed in 28 of 30 runs. Ignoring write errors below the WebSocket library has not been tried.

**Test.** `test_known_issue_a_suspended_client_reads_replaced_behind_a_ping`.
