# An interrupted recovery could not be repeated if its survivor led the old quorum

**Found by** an independent model tester of the recovery fixes. e7b341b passed the same steps, in one run.

**How it showed.** The forced manager was killed before its first generation, and won the election when all managers returned. The world stayed blocked, and `manager recover` refused.

**Cause.** The stores sent that manager both statuses and `Superseded`. Each status reset the time since which the leader counted as stale, so it never answered `status`.

**Fix.** A status ends the mark only if the store has restarted, or has not repeated `Superseded` for a failure timeout.

**Test.** `an_interrupted_recovery_can_be_repeated_if_its_survivor_leads_the_old_quorum`, which repeats the recovery for 16 seeds.

**Cost.** None.
