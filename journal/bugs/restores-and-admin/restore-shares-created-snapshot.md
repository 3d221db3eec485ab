# A restore left no `before-restore-of-ID` if a snapshot was created at the same time

**Found by** a model's reading of the code, and then shown in a test of the manager.

**How it showed.** `snapshot create` and `snapshot restore` shared one cut. It kept the operator's name, so deleting that snapshot also deleted the replaced world.

**Cause.** The restore retained the newest snapshot, whoever else had retained it.

**Fix.** In a running world, it waits for one that no operator has retained.

**Test.** `a_snapshot_that_is_created_during_a_restore_is_not_the_one_of_the_replaced_world`.

**Cost.** One more snapshot before such a restore.
