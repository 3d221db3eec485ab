# Lost durable actions looked like an eviction

**Found by** independent model testers of backups and of the SDKs.

**How it showed.** After `backup restore`, a client that had played since a restart which followed the last push got
`session_expired`. So did one whose acknowledged actions a cold start from old disks had lost. That error leaves durable
actions durable, and three SDKs hid it.

**Cause.** Every case that the lineage could not answer shared one refusal with evictions.

**Fix.** An unrecorded history from before a restored backup gets `restored` with that backup's snapshot. A recorded
history that the client has seen beyond its end gets `restored` with that end, and a new session, which older SDKs pass
on too. Only an unrecorded history without such a backup remains an error. It has `history_lost`, which every SDK
reports.

The new session needs a new connection. Otherwise a rollback that undoes it would leave the old one with the same
`created`.

**Test.** `a_history_that_began_after_the_last_push_is_revoked_by_the_restored_backup`,
`acknowledged_actions_that_old_disks_lack_are_revoked`, `an_unrecorded_history_is_not_reported_as_an_eviction`, and
`test_the_game_learns_of_a_lost_history` for the four SDKs.

**Cost.** One optional field of `error`, and one reconnect for an affected client whose gateway kept running.
