# A quarantine took tick time, and blocked other jobs

**Found by** an independent model tester.

**How it showed.** With the timers of 240,000 objects quarantined, a server fell to a few ticks per second. One object's quarantined jobs made every job of its zone fail with `overloaded`.

**Cause.** Waiting work stayed in the queues of runnable work. Each tick tried every due timer again, and each poll decoded every job row. The rows also counted against the zone's limit.

**Fix.** The indexes keep waiting work apart, by the handler whose release it awaits. That includes a timer that failed because it needed another quarantined handler, for a first message or a job. Quarantined jobs count only against further quarantined ones, which fail with `quarantined` at the limit. A quarantined tick handler no longer builds an error text. No row changes, so a new owner tries each timer once.

**Measured,** with 240,000 timers on each server: 11.0 ms of CPU time for a tick before the quarantine, and 1.7 ms during it.

**Rejected.** Refusing every quarantined job in `start_job` would fail continuations, and would not free a queue that was full before the quarantine.

**Tests.** `timers_that_wait_for_a_release_are_no_tasks_of_a_tick_and_then_run_once`, `quarantined_jobs_leave_the_whole_limit_to_the_others`.

**Cost.** An index entry for each job. A zone can hold its limit of jobs once more for each quarantine. After a release, a shard resumes 4,096 timers of a handler in each tick.
