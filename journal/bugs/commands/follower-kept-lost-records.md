# A copy of the transfer log kept records that the world had lost

**Found by** an independent model tester, who compared the sum of a consumer's records with a balance.

**How it showed.** After every disk had gone back to an earlier generation, a running `transfers follow` printed nothing more, not even the revocation.
After `backup restore` it refused its cursor, and a new cursor revoked nothing, so the copy counted the payments after the last push.

**Cause.** The follower took only a placement with a higher generation, and a cold start from old disks uses generations again. A cursor was tied to the
world's id, which `backup restore` replaces.

**Fix.** A store with an unknown history, or with a snapshot far from the last one, makes the follower ask the leader. A cursor is valid in any world that has one of its histories.

**Tests.** `a_running_follower_continues_after_every_disk_goes_back`, `a_cursor_continues_in_a_world_from_a_backup_and_revokes_what_the_backup_lacks`.

**Cost.** A cursor that is given to a drill's copy of the world revokes the original's later records, until it follows the original again.
