# `--at` read a world that a restore had already revoked

**Found by.** An independent model tester.

**How it showed.** A restore undid an exploit. A day later, `object restore --at` with a time after that restore planned to mint the exploit's gold again.

**Cause.** The choice compared only times. `before-restore-of-ID` never expires, and the first snapshots after the restore do.

**Fix.** The chosen snapshot must be an ancestor of the first one after the time. Otherwise a restore or a recovery lies between the two, at a time that nothing records, and the command is refused.
Both commands also warn if the snapshot that they read, by time or by id, has been revoked since.

**Test.** `a_time_after_a_restore_selects_no_snapshot_that_it_revoked`.

**Cost.** Times between a restore and the next retained snapshot need `--snapshot`. Two more requests to the leader.
