# A new leader did not know that the world was idle

**Found by** two tests that failed on a busy host: `the_last_changes_of_an_idle_world_are_copied_once`, whose log shows a transfer of
the leadership, and `the_age_of_an_idle_worlds_backup_starts_at_each_push_and_survives_a_restart`.

**How it showed.** After a change of the leader, a push copied an empty snapshot, or recorded the snapshot's time instead of its own.
A push just after the change could also omit the idle world's last snapshot.

**Cause.** Only the leader's memory said that the world was idle. Its successor takes a few empty snapshots before it knows that again, and
the newest copy was then no longer that of the newest snapshot.

**Fix.** Each idle server reports the last epoch in which it had a change. A copy of that snapshot or a later one is current. A push and the record
of its time wait until a new leader has heard from the servers. A record in the leader alone would not outlast two changes, and one in the catalog would change its format.

**Tests.** `a_new_leader_knows_whether_the_world_has_changed_since_a_backup` and
`the_empty_snapshots_of_a_new_leader_are_not_copied_and_the_backup_stays_current`. Both failed without the fix.
`a_new_leader_knows_of_the_last_change_before_a_drain_to_an_empty_server` covers a server that leaves with its last change.

**Cost.** One more field in a server's status and in the cluster's. A rollback still makes a push copy a snapshot.
