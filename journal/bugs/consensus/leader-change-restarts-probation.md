# Each change of the leader restarted every probation

**Found by** a run on 125 hosts, and reproduced on one by an independent model tester.

**How it showed.** While no leader lasted 80 s, probations of 80 s lasted up to 688 s, and filled the limit of 16 machines.

**Cause.** Only the leader's memory had the time for which a server had been healthy.

**Fix.** Once a server has been healthy for 5 s, the catalog gets the wall-clock start of that period, and loses it at the next slowness. A new leader
continues from it. So does the server's successor in a [patch](../patches/activation-waits-for-moves.md). The change needs no checkpoint on the stores.

**Rejected.** Recording the last slowness instead needs commits for as long as a machine stays slow or down.

**Test.** `a_new_leader_continues_the_time_for_which_a_server_has_been_healthy`.

**Cost.** Up to two commits in 5 s for a machine that is slow now and then. Time without a leader counts as healthy, and a new leader's wall clock can shift the end.
