# `manager recover` failed on a slow disk, although the recovery finished

**Found by** an independent model tester of disk faults.

**How it showed.** With syncs of 1.5 s on the only survivor, the command exited with 1 and "the cluster is blocked". The world ran a few seconds later.

**Cause.** A leader reports a recovery in progress as blocked, and the command's 15 s for a blocked cluster applied. The election took 5 s and the commits took another 15 s.

**Fix.** That state has a timeout of 60 s. Any obstacle that the leader names still has 15 s.

**Test.** `a_recovery_succeeds_on_a_survivor_with_a_slow_disk`.

**Cost.** A recovery that stalls without a named obstacle is reported up to 45 s later. A disk that needs over a minute still makes the command time out.
