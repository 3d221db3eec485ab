# A push judged the newest copy, and a restore took the end of its segments

**Found by.** An independent model tester.

**How it showed.** In three ways. After `manager recover --accept-data-loss`, a push exited with 0 while a restore had the revoked payment. A restore lacked a ban from before the last push.
And the documented steps against a clone of the volumes left that clone's segments, so the original stayed refused.

**Cause.** `run_pass` tested ancestry, quarantines and bans on the manifest, whose fields the segments override.

**Fix.** A push ends only if the restore point is an ancestor of the world, and has the current quarantines and bans. Otherwise it copies the newest snapshot, which supersedes the segments.
A segment of a snapshot that completed during the push is exempt from the comparison, so frequent bans cannot keep a push running. The age metric gets the restore point's time.
The follower had the same mistake: in an idle world it never copied a ban. It now writes a segment for one. The documented steps delete the clone's segments and packs.

**Tests.** `a_push_supersedes_the_segments_of_a_revoked_branch`, `segments_do_not_override_the_bans_of_a_later_push`, `a_follower_copies_a_ban_in_an_idle_world`.

**Cost.** One more copy in those cases. The follower asks for the bans at each interval, also in an idle world.
