# An unpredicted handler stretches a tick gap

**Open.** Found in [the scheduler's measurements](scheduler.md).

A handler of 50 to 100 ms that starts late in a period gives a gap above 100 ms, unless earlier ones of its connection, object or type
were as slow. It cannot be interrupted, and its cost is unknown before it runs. The only schedule that is safe for any handler starts all
of them right after a tick, which would add up to 50 ms to every hop of every action. That was not built.

**Test.** `known_issue_an_unpredicted_handler_of_70_ms_keeps_tick_gaps_below_100_ms` is expected to fail.
