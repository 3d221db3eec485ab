# Undoing a restore lost the play since the last periodic snapshot

**Found by** an independent model tester of the five-minute interval.

**How it showed.** With that interval, `before-restore-of-ID` lacked payments that had had their results for 5 s.

**Cause.** The restore retained the newest complete snapshot, and took none.

**Fix.** The leader first waits for a snapshot that is cut after the request (`manager/admin/restores.rs`), and pins the snapshot to
restore meanwhile, since that may be the newest. A world that is blocked or loading has nothing to save. One that runs but cannot save may need the restore
for that reason, so the wait ends after 20 s plus four times the slowest recent snapshot. A restore starts only within 2 s of a repeat of its request, so
a command that is interrupted during the wait has no later effect.

**Tests.** `a_restore_first_saves_the_play_since_the_last_periodic_snapshot`,
`a_world_that_cannot_save_is_restored_after_a_timeout_unless_the_command_was_interrupted`.

**Cost.** A restore starts one snapshot later, or 20 s later if the running world cannot save. Results between that snapshot's cut and the restore are in neither world.
