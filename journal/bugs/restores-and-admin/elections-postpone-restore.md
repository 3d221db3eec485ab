# Each election restarted a restore's wait

**Found by** a review of [the fix that added the wait](restore-undo-loses-play.md).

**How it showed.** A restore waits at least 20 s for a snapshot of the running world. If the world could not save, and the leader changed more often than that, the restore never started.

**Cause.** The deadline was only in the leader's memory.

**Fix.** The request's record in the catalog has the time that it has waited, in whole seconds, so no wall clock is compared. A new leader waits for the rest, and at least for one failure timeout, since its predecessor may
have been why no snapshot completed. The elapsed time could have come with each repeat of the request instead, but every tool would then have to keep it.

**Test.** `a_change_of_the_leader_does_not_extend_the_wait_of_a_restore`.

**Cost.** One entry in the managers' log for each second of the wait. Leaders that each last less than a failure timeout still postpone it.

**The fix caused a loss,** which a second tester found. If a commit took over a second, the next record was always due, and requests precede completions. So `before-restore-of-ID` lacked the play since the last snapshot.
The period now starts at the record's commit (`a_restore_lets_the_replaced_world_be_saved_although_commits_take_over_a_second`).
