# A quarantine outlasted the rolling patch that corrected its handler

**Found by.** An independent model tester of backups, restores, repairs and patches.

**How it showed.** After `machine restart` on all six machines, the action still failed with `quarantined`.

**Cause.** Every owner had to have loaded a shard directly from the old build, but the last ones get theirs from patched servers.
And a leader that had seen the fault never released it.

**Fix.** A quarantine ends once all owners report one program hash, one of them has loaded a shard from another build, and the
hash is none under which a handler was fatal. At first [only the leader knew those](reverted-patch-releases-quarantine.md).

**Test.** `a_quarantine_ends_once_a_rolling_patch_has_reached_every_owner`.

**Cost.** None.
