# The trace log had whole tokens

**Found by** an independent model tester of the guards and limits.

**How it showed.** With `WORLDCUT_LOG=trace`, a gateway's log had each `hello`, as text and in hexadecimal.

**Cause.** The WebSocket library logs every frame at that level.

**Fix.** A second filter drops that library's lowest level. A directive in the first filter would not do, since a more specific one overrides it.

**Tests.** `no_log_level_writes_a_token`.

**Cost.** Frames cannot be logged.
