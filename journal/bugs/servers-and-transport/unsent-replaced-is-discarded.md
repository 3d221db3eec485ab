# A gateway discarded `replaced` behind unread output

**Found by** the model developer who fixed [a similar bug](../sdks/ping-hides-replaced.md), on a real cluster.

**How it showed.** A client with a busy view was suspended for 15 s, and its player logged in elsewhere after 10 s. In all four SDKs the client reconnected, and displaced the newer login.

**Cause.** The error waited behind a full receive buffer. The gateway closed the socket after 2 s, and the client's first write caused a reset, which discarded the unsent bytes.

**Fix.** After `replaced`, the gateway keeps the socket until the client closes it, for up to 10 minutes. At most 256 sockets with 32 MiB in all do so, and each yields to a new connection at `gateway.max_connections`.

**Test.** `test_replaced_arrives_behind_output_that_was_unread_for_seconds` fails without the fix.

**Cost.** Those sockets and their bytes, which count towards the gateway's limits on unread output.

**Still open.** A client whose connection ends before it reads the error reconnects, and its handshake is then the newest. That takes a longer suspension, a failed gateway or proxy, or a silent link.
`test_known_issue_a_client_that_missed_replaced_displaces_no_login` shows it. The server could refuse a reconnect while a later session is connected. That was not tried:
the protocol promises the order of the handshakes, and a client may rely on it to read an older session's results. It would need an option in `hello`, and a new field between nodes.

**Later.** The server [refuses such a reconnect](../../decisions/login-order.md).
