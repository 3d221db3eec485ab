# At a long snapshot interval, `down --push` still stopped the world with a stale backup

**Found by.** An independent model tester.

**How it showed.** With `snapshot.interval_ms = 300000`, 40 s of changes and a slow uplink, the final copy timed out after the clients were gone.

**Cause.** The [preliminary copies](down-push-leaves-stale-backup.md) ended at the newest complete snapshot, which the backup already had. Their duration said nothing about the final copy, which had up to five minutes of changes.

**Fix.** Each preliminary copy first takes a snapshot.

**Test.** `down_copies_the_changes_since_the_newest_snapshot_before_it_stops_the_world`.

**Cost.** One unretained snapshot for each preliminary copy.

**A second fault.** An independent model tester showed that the command then hung, or copied nothing, if the world could take no snapshot. The wait now ends after half of
`--timeout` or 15 s, whichever is longer, and the newest complete snapshot is copied in any case (`down_copies_the_newest_snapshot_of_a_world_that_cannot_save`).
