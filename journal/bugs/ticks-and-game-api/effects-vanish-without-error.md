# Effects vanished without an error

**Found by** an independent model tester.

**How it showed.** Of two timers that replaced resources at midnight, one had no effect. A credit handler that started a job was discarded whole. Nothing was logged.

**Cause.** Work without a caller dropped its error reply, here the coordinator's `overloaded`. The credit handler's wrapper made a step of its own. Only errors that game code returned were counted and logged.

**Fix.** A replacement that is not an action's waits in a timer of the coordinator. A later one of the same resource supersedes it, which bounds the queue. A credit handler may make any number of steps. A search for discarded results found three more silent places, which now log: a commit that fails, which `handler list` also counts; an error reply that nobody receives, such as the refusal of a `send`; and a value without a JSON form in a view. The other discarded results are of rows that only the engine writes, of values that the patch check has decoded, or of steps that a later tick repeats.

**Tests.** `the_replacements_of_timers_wait_for_the_one_under_way`, `a_credit_handler_can_start_jobs`, and those in `tests/discarded_errors.rs`.

**Cost.** Two new engine messages. A waiting replacement counts as one `overloaded` handler in each tick.
