# A slow commit rolled the world back without end

**Found by** an independent model tester.

**How it showed.** A saved timer created objects for 1.2 s, below the limit of 1.5 s. Its commit took longer than that, so each owner of the shard was silent beyond the failure timeout: 36 rollbacks in 76 s, and no quarantine.

**Cause.** The watchdog timed each call of game code, but the server cannot send a heartbeat until the whole task ends. A search found more tasks with several calls: a key's initializer and handler, a handler and its reply's serializer, and a space's tick handler and systems.

**Fix.** A `WatchedTask` lasts from the first game code to the end of the commit, and is one run for the watchdog. Between calls it names the task's first handler, or the running system. An abort or an exit during the commit is reported in the same way.

**Measured.** Handlers that create objects for 1.2 s and for 0.6 s were quarantined after one rollback. One of 0.3 s committed.

**Rejected.** A limit on the number of new objects would cover one kind of effect, and refuse handlers that work today. Blaming the last handler for everything up to the next poll would quarantine it for a slow cut.

**Tests.** `a_handler_stays_tracked_during_its_commit`, `the_game_code_of_one_task_shares_one_timeout`.

**Cost.** A task of between 0.75 and 1 failure timeout used to survive if each call was shorter, and is now quarantined. Each handler writes the tracker once more; that was not measured.

**The work after the commit (open, not reproduced).** A review noted that the flush and the next cut also precede the heartbeat, and are outside the task. They would have to take about 0.4 s after a task
just below the limit. A timer created objects for 200 to 800 ms, in its own zone or in four, on servers that track changes for eviction. In 12 runs on real processes it committed without a rollback ten times,
and was quarantined at the first rollback twice. No test shows the bug, since no trigger is known. The search did find [a cut that runs a second long system](cut-runs-second-long-system.md).
