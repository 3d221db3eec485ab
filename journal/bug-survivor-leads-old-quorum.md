# An interrupted recovery cannot be repeated if its survivor leads the old quorum

**Found by** an independent model tester of the recovery fixes. e7b341b passed the same steps, in one run.

**How it showed.** The forced manager was killed before its first generation, and won the election when all managers returned. The world stayed blocked, and `manager recover` refused.

**Cause,** by reading. The stores send that manager both statuses and `Superseded`. Each status resets the time since which the leader counts as stale.

**Fix.** Open; none was tried, so there is no cost.

**Test.** `known_issue_an_interrupted_recovery_can_be_repeated_if_its_survivor_leads_the_old_quorum`, expected to fail.
