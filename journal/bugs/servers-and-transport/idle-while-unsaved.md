# "Idle, all saved" was shown with an action unsaved

**Found by** an independent model tester of the guards and monitoring.

**How it showed.** With slow disks on the managers, the dashboard and `worldcut_idle` said idle, which also masked the alert on stalled snapshots.

**Cause.** The flag was set when the last snapshot was audited, before its commit, and it stayed until the next cut.

**Fix.** The status is idle only while the world runs, the last cut is complete, and no server has reported a change since.

**Tests.** `a_world_is_not_idle_until_its_last_snapshot_is_committed`, `a_change_ends_idleness_before_the_next_cut_is_due`.

**Cost.** None.
