# A busy leader resigned, and so did each successor

**Found by** a run on 125 hosts, and reproduced on one by an independent model tester.

**How it showed.** The leadership changed 37 times in nine minutes, about every 10 s while the load lasted. Each change stopped completions for 0.2 to 4.2 s.

**Cause.** The self-test's probes wait for the leader's own thread, so its load looked like a slow machine. That load follows the role. The only guard lapsed after 10 s.

**Fix.** A leader whose predecessor was in contact at the takeover runs no self-test for two minutes. [Queries](../patches/prepare-saturates-leader.md), which were most of that load, now have a bounded share of the thread.
A leader on a machine that is on probation still resigns at once.

**Rejected.** Subtracting the thread's own delay from the probes would also hide a host that withholds CPU time, which is the case that needs the resignation.

**Test.** `a_delay_that_follows_the_leadership_moves_it_rarely` now expects one change instead of two.

**Cost.** If a transfer leads to a manager on a slow machine, that one leads for two minutes instead of about one second.
