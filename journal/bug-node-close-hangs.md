# A Node.js program does not exit after `close` if a gateway is silent

**Found by** an independent model tester of the SDKs and gateways.

**How it showed.** The process ran for as long as the gateway that it had left stayed paused.

**Cause.** The standard `WebSocket` has only `close`, which waits for the peer without a timeout.

**Fix.** **Open.** The socket is reachable only through internals of Node.js that differ between its versions. A
dependency on the package `ws` would fix it, and was not tried. `closed` resolves regardless, so a program can call
`process.exit`.

**Test.** `test_node_exits_after_closing_a_silent_connection` is expected to fail.

**Cost.** None.
