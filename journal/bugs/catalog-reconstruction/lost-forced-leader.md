# The loss of a forced leader blocked the world although the old quorum returned

**Found by** an independent model tester of the recovery fixes.

**How it showed.** The survivor was lost during `manager recover`. Four of five managers returned, but `status` said that no store was up, and a second `manager recover` refused.

**Cause.** The running nodes had seen the forced leader's term, and silently ignored the old quorum's lower one.

**Fix.** A store answers such a directive with `Superseded`. While most stores do, the leader counts as stale: `status` names the cause, and `manager recover` may replace it.
The leader does not raise its own term, since that would lift the fence while the forced leader may still run.

**Test.** `an_interrupted_recovery_can_be_repeated_beside_the_old_quorum`.

**Cost.** One new message. The world still needs an operator in this case. If most stores have restarted but the servers have not, those must be restarted too.
