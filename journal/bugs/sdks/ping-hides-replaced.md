# A suspended Rust or C# client missed `replaced` behind a ping

**Found by** a model's review of [an earlier fix](../servers-and-transport/fragment-pings-hide-replaced.md).

**How it showed.** A client was suspended for 41 s, so its gateway sent a WebSocket ping. Then the player logged in elsewhere. The client resumed with the ping and `replaced`
in the buffer of a closed socket, reconnected, and displaced the newer login. Python and TypeScript stopped.

**Cause.** The client's first write made the gateway's host reset the connection. Both WebSocket libraries answer a ping within a read, which then failed.

**Fix.** The Rust SDK discards writes to a reset connection below TLS and the WebSocket library, so the read ends only after the buffered frames.
`ClientWebSocket` gives no access to its stream in .NET Standard. The C# SDK therefore sends `heartbeats` in `hello`, and gets no WebSocket pings; its own keep-alive frames show that it is alive.

**Failed.** Postponing the Rust SDK's own keepalive, which provokes that reset, still failed in 28 of 30 runs.

**Rejected.** A handshake of our own in C#, which would lose the platform's proxy settings. Omitting the pings for every client that has sent a `ping`: a browser answers them for a page whose timers are frozen.

**Tests.** `test_a_client_that_is_suspended_past_the_ping_delay_displaces_no_login` uses a real cluster, and fails for both SDKs without the fix.
It replaces the C# half of the known issue's test, whose scripted gateway pings regardless of `hello`. The other half is `test_a_suspended_rust_client_reads_replaced_behind_a_ping`.

**Cost.** A field in `hello`. A C# client needs a gateway of this release, and no proxy that adds pings.
