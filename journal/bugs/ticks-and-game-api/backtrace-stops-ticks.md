# A handler's first panic stopped the ticks while its backtrace was resolved

**Found by** an independent model tester.

**How it showed.** With `RUST_BACKTRACE` set, a server had one tick gap of about 150 ms.

**Cause.** The panic hook read the executable's symbols on the tick thread.

**Fix.** For a panic of a handler or a job, the hook only captures the frames, and another thread resolves and prints them. A panic of the engine ends the process, so it still prints at once.

**Rejected.** Resolving one backtrace at the start would keep the symbols in the memory of every server.

**Test.** `only_a_deferred_backtrace_is_resolved_on_another_thread`.

**Cost.** Other log lines can come between the message and its backtrace. A hook of the game's own still runs on the tick thread, and another handler's panic waits for a backtrace that is being resolved.
