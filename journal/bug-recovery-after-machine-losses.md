# A recovery after machine losses fails the simulator's check for a lost snapshot

**Found by** the simulator, in `--machine-losses` seed 989. It was not shown on real processes.

**How it showed.** The managers blocked on a lost voter. The recovery, which accepted data loss, resumed from a snapshot before the newest.

**Cause.** Not traced. Servers had begun to load that snapshot after a restore request, so the check may be wrong.

**Fix.** Open; none was tried, so there is no cost.

**Test.** `known_issue_a_recovery_after_machine_losses_keeps_the_newest_snapshot`, expected to fail.
