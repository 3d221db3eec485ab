# A busy world's backup had an age near 0

**Found by** an independent model tester of the five-minute interval.

**How it showed.** Each push of the newest snapshot reset the age, also while snapshots were stalled.

**Cause.** The leader took the newest snapshot for an unchanged world.

**Fix.** The push counts as current only if nothing has changed since that snapshot.

**Tests.** `the_backup_of_a_changing_world_is_as_old_as_its_snapshot`.

**Cost.** None.
