# A raised drain timeout had no effect after `machine restart`

**Found by** an independent model tester.

**How it showed.** After an edit of `failure.drain_timeout_ms` and a restart, SIGTERM still used the old value, and the world rolled back.

**Cause.** The supervisor outlives a restart, and read `worldcut.toml` only at its start.

**Fix.** It reads the file when the signal arrives, and keeps the old value if that fails.

**Tests.** `sigterm_uses_a_drain_timeout_that_was_raised_after_the_supervisor_started`.

**Cost.** None.
