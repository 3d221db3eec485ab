# Clients tried each gateway of a lost zone in turn

**Found by** an independent model tester, who read the SDKs after a full-size run.

**How it showed.** With five silent gateways, the last client had its result after 33 s. With 41, the estimate was six minutes.
The benchmark did not show it, because it chose gateways with its own code, and shared what its players had learned.

**Cause.** The Rust, TypeScript and C# SDKs followed the list's order, which is zone by zone, and waited up to 8 s for each handshake.

**Fix.** Each client shuffles the list, and starts a further handshake every 250 ms until one succeeds. Only that one gets `hello`.
With a third of the gateways silent, the chance of waiting 2 s is 1 in 6,561, whatever their number. The benchmark calls the Rust SDK's `GatewayOrder`.
It still detects a silent gateway with one ping for all players of a worker, and 1 s earlier than an SDK.

Shuffling alone was rejected: the Python SDK had it, and single clients waited 16 and 24 s. The next attempt starts behind the *winner*, not behind the
last gateway tried. Otherwise a client with two gateways and handshakes above 250 ms would return to the same refusing gateway for ever.

An independent model tester then showed that a near gateway which refuses `hello` still won every race against a distant one. The interval now doubles from the second
reconnect without a `sync` on, up to the silence timeout. The shared timeout vectors test that. After four failures a silent gateway therefore costs 2 s again.

**Test.** `test_silent_gateways_are_tried_concurrently_in_random_order` failed for all four SDKs.
`test_a_gateway_that_refuses_hello_is_not_tried_first_again` guards the rule about the winner.

**Cost.** A client whose handshake takes over 250 ms opens one more connection for each further 250 ms, at most one for each gateway.
The benchmark's players now pay 250 ms for each silent gateway that they try, as real ones do.
