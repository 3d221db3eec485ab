# A replaced client missed its error, and displaced the newer login

**Found by** an independent model tester of [views in parts](../views/slow-keyframes.md), which had caused it.

**How it showed.** A Rust or C# client with a view of 300 kB was suspended, and resumed 3 s after another login. It reconnected, and the newer client stopped with `replaced`.

**Cause.** A WebSocket ping followed each part. Those libraries answer a ping within a read. The gateway had closed the socket, so the second answer failed the read before the buffered error.

**Fix.** Parts bring no WebSocket ping. An SDK that gets a `pong` sends a `ping` if it has sent none for 5 s, so the gateway still sees a slow client as alive.

**Rejected.** Ignoring failed writes in the client, which `ClientWebSocket` does not allow. A longer wait before the gateway closes only needs a longer suspension.

**Tests.** `each_frame_of_a_large_view_arrives_within_the_silence_timeout` required those pings, and now forbids them. `test_a_client_that_gets_unrequested_pongs_still_sends_pings` covers the four SDKs.

**Cost.** A client of its own that asks for `view_fragments` must send those pings too.
