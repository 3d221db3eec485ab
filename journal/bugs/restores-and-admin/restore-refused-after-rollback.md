# A restore that overlapped a rollback was refused

**Found by** the checker's fault `overlap_undo_restore`, on a busy machine. No release had it.

**How it showed.** `snapshot restore` said that the stores had not confirmed the snapshot, although all of them ran and had it.

**Cause.** The request began its [wait for the stores](restore-trusts-lagging-store.md) while the world was stopped. The world then ran again, so the request first waited for a new snapshot.
The first deadline passed meanwhile, and the stores got no time to confirm that snapshot.

**Fix.** A wait for a snapshot ends that deadline. The request's other deadline, for the snapshot, is meant to span rollbacks.

**Test.** `a_restore_that_began_during_a_rollback_waits_anew_for_the_stores`.

**Cost.** None.
