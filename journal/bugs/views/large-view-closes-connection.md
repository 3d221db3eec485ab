# A large view disconnected the players who saw it

**Found by** an independent model tester of the clients and the game API.

**How it showed.** Near an object with 24 MiB of visible JSON, a player reconnected 8 times and lost over 120 of 150 actions.

**Cause.** The gateway queued the keyframe, and closed the connection at the next result because 16 MiB were unread. Each reconnect began with that keyframe.

**Fix.** Only the bytes after the last update count towards closing. To bound memory, an update of 256 KiB or more is dropped while the gateway holds 128 MiB, and no keyframe is requested until it would fit.

**Tests.** `a_view_above_the_limit_of_a_socket_closes_none`. The older test of a full socket now fills it beyond its updates.

**Cost.** Results wait behind such a keyframe. Differences are still dropped while it is unread, so a slow link gets one keyframe after another.

**After the fix.** At 100 Mbit/s all 150 actions became durable, but the player still reconnected 8 times. A client gets no `pong` during a frame.
The SDKs double their timeout after a silent connection, but reset it at the next `durable` or `pong`, which can come just before the next keyframe. They
now keep it while a `sync` or a frame of 64 KiB is recent (`test_keyframes_that_outlast_the_timeout_cost_one_reconnect`). A limit on a view's bytes
was rejected: it would hide objects from players on fast links, and a slower link would still time out. Such a client reconnects once for each
doubling, and a frame can take up to 64 s.

An independent model tester then found that the Rust SDK kept its WebSocket library's limit of 16 MiB for a frame, and so reconnected without end
near a larger view. It now has none, like the others (`test_a_keyframe_has_no_size_limit`).
