# A busy world's backup had an age near 0

**Found by** an independent model tester of the five-minute interval.

**How it showed.** Each push of the newest snapshot reset the age, also while snapshots were stalled.

**Cause.** The leader took the newest snapshot for an unchanged world.

**Fix.** The push counts as current only if nothing has changed since that snapshot.

**Tests.** `the_backup_of_a_changing_world_is_as_old_as_its_snapshot`.

**Cost.** None.

**Open.** `the_age_of_an_idle_worlds_backup_starts_at_each_push_and_survives_a_restart` failed once at a load
average of 110. The leader resigned during the push, and its successor did not yet know that the world was idle, so the
age was too high. No fix was tried. A version of the test that skipped such a push was weaker, as a model's review found, and was reverted.
