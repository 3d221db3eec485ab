# The machines of a quorum stopped 2 s before their timeout

**Found by** an independent model tester.

**How it showed.** Two of three machines got SIGTERM, and the third 9 s later, with a timeout of 10 s. It found no leader, and accepted actions were lost.

**Cause.** The last 2 s were reserved for a snapshot that only a machine with shards takes.

**Fix.** A machine waits for the whole timeout, and 0.3 s for news of a last signal. The snapshot follows that, and so does a final one that is under way.

**Tests.** `sigterm_on_the_last_machine_just_within_the_timeout_loses_no_accepted_action`.

**Cost.** A stop can end 4 s after the timeout. The documented grace period is 5 s.
