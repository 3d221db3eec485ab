# A recovery after machine losses failed the simulator's check for a lost snapshot

**Found by** the simulator, in `--machine-losses` seed 989.

**How it showed.** The managers blocked on a lost voter. The recovery, which accepted data loss, resumed from a snapshot before the newest.

**Cause.** The check was wrong. By the seed's log, generation 74 was a committed restore in which no snapshot had completed. The recovery continued from the restored snapshot,
and the newest one, which the restore had replaced, stayed retained. Nothing was lost.

**Fix.** After such a restore the check requires both: that the recovery continues the last restore, and that it retains the replaced snapshot.

**Tests.** `a_recovery_continues_an_unfinished_restore_and_retains_the_replaced_snapshot` is the case itself, since the course of a seed changes with the code.
`a_recovery_after_machine_losses_keeps_the_newest_snapshot` runs the seed.

**Cost.** None; the product is unchanged.
