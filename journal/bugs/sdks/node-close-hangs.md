# A Node.js program does not exit after `close` if a gateway is silent

**Found by** an independent model tester of the SDKs and gateways.

**How it showed.** The process ran for as long as the gateway that it had left stayed paused.

**Cause.** The standard `WebSocket` has only `close`, which waits for the peer without a timeout.

**Fix.** On Node.js the SDK uses the package `ws`, and terminates a socket 1 s after its close frame. The standard class's socket
is reachable only through internals that differ between versions of Node.js. It remains in use in a bundle that lacks `ws`.

**Test.** `test_node_exits_after_closing_a_silent_connection`.

**Cost.** The SDK has one dependency.
