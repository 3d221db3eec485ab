# `snapshot restore` waited 20 ms for each named snapshot

**Found by** an independent model tester of the recovery's fixes. No release has it.

**How it showed.** On a healthy cluster a restore took 5 to 8 s with 400 named snapshots. With 3,200 it took effect, but exited with 1 after 60 s.

**Cause.** The leader sent the new history's recovery record before that history's placement, so the stores ignored it. Only the periodic repeat, whose period grows with the record, delivered it.
The reply [waits until two stores have synced it](../catalog-reconstruction/recover-drops-new-named-snapshot.md).

**Fix.** The record follows the placement. A store that has not reported it as synced gets it again each second, which also covers a lost message.

**Test.** `a_restore_beside_many_retained_snapshots_does_not_wait_for_the_periodic_repeat_of_the_record`. The fake store of the manager's tests now ignores another history's record, as the real one does.

**Cost.** A running store that cannot sync receives the record once a second.
