# A keyframe on a slow link cost reconnects, or never arrived

**Found by** an independent model tester of the clients; see [the first fix](bug-large-view-closes-connection.md).

**How it showed.** A keyframe that took over 2 s cost a reconnect for each doubling of the SDK's timeout, and one that took over 64 s never arrived. The differences behind it were dropped,
so the link then carried one keyframe after another.

**Cause.** A client gets no `pong` within a WebSocket message, and a browser reports no progress.

**Fix.** A client that sends `view_fragments` gets a large view in parts of 16 KiB, each followed by a `pong` while the gateway is ready. Differences wait behind such a keyframe, up to
the usual 256 KiB. A client that reads a backlog no longer counts as silent, since the gateway's ping waits behind that too. A limit on a view's bytes would have hidden objects.

**Tests.** `each_frame_of_a_large_view_arrives_within_the_silence_timeout` replaces the known issue's test, which measured the server's frame before the gateway.
`test_a_keyframe_in_fragments_outlasts_the_timeout_without_a_reconnect` covers the SDKs.

**Cost.** 21 bytes for each part. Clients that do not ask for parts behave as before.
