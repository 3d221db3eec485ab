# A handler's panic waited for a blocked log

**Found by** a model's review of the fix for `bug-hung-disk-blocks-logging.md`, and then shown on real processes.

**How it showed.** With the servers' logs blocked, an action whose handler panics got no durable result in 180 s.

**Cause.** The panic hook wrote the message on the tick thread, past the log's own thread.

**Fix.** The tick thread queues one line that names the handler, and waits up to 20 ms for it to be written. If it is not, the panic's message is queued too. Queueing it always would be simpler,
but would skip a hook that the game has installed, such as a crash reporter.

**Test.** `a_panic_does_not_wait_for_a_blocked_log`.

**Cost.** Up to 20 ms of the tick thread, once in 10 s for each handler that panics. While the log is that slow, the message has no backtrace and a game's hook is not called. A disk that hangs
between the two writes still blocks the thread.
