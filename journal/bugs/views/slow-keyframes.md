# A keyframe on a slow link cost reconnects, or never arrived

**Found by** an independent model tester of the clients; see [the first fix](large-view-closes-connection.md).

**How it showed.** A keyframe that took over 2 s cost a reconnect for each doubling of the SDK's timeout, and one that took over 64 s never arrived. The differences behind it were dropped,
so the link then carried one keyframe after another.

**Cause.** A client gets no `pong` within a WebSocket message, and a browser reports no progress.

**Fix.** A client that sends `view_fragments` gets a large view in parts of 16 KiB, each followed by a `pong` while the gateway is ready. Differences wait behind such a keyframe, up to
the usual 256 KiB. The gateway's periodic WebSocket ping waits behind the keyframe, so at first one followed each part too. [The SDKs now ping instead](../servers-and-transport/fragment-pings-hide-replaced.md). A limit on a view's bytes would have hidden objects.

**Failed.** Counting the progress of the backlog as a sign of the client. Behind a proxy of 100 kB/s the keyframe lay in socket buffers, and did not arrive in 115 s.
With the pings it arrived, but the Python SDK timed out while it applied the differences that had queued behind it. Those of a large view now bring a `pong` too.

**Result.** A keyframe of 8 MB at 10 Mbit/s, one run each: before, 3 reconnects, and a later action took 12.4 s; after, none, and under 0.1 s. At 110 kB/s it now arrives after 76 s, on the first connection.

**Tests.** `each_frame_of_a_large_view_arrives_within_the_silence_timeout` replaces the known issue's test, which measured the server's frame before the gateway.
`test_a_keyframe_in_fragments_outlasts_the_timeout_without_a_reconnect` covers the SDKs.

**Cost.** 21 bytes for each part. Clients that do not ask for parts behave as before.
