# Four faults of the Rust SDK's connection

**Found by** an independent model tester of the SDKs and gateways.

**How it showed.** It panicked on `wss://` beside rustls's `ring`. It reconnected although `replaced` was in its buffer,
and logged in after it was dropped; both displaced the player's newer client. Without a connection, `submit` waited
after 1,024 actions.

**Cause.** It left the provider to rustls, gave up a socket at a failed write, checked for the drop only before the
handshake, and took submissions only while connected.

**Fix.** It names the provider, reads the socket's last frames, checks before each `hello`, and counts unfinished
actions with a semaphore.

**Test.** `crates/worldcut-client/tests/client.rs`.

**Cost.** A failed write delays the reconnect by up to 100 ms.
