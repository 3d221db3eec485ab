# One `snapshot restore` restored twice

**Found by** an independent model tester of the recovery's fixes.

**How it showed.** With 400 named snapshots, 300 `repair mint` ran while the restore's reply waited for the stores. The world was restored again, which revoked about 255 confirmed repairs, and the command exited with 0.

**Cause.** The catalog kept the last 256 operations, and a request without one counts as new. Since [the reply waits for the stores](../catalog-reconstruction/recover-drops-new-named-snapshot.md), it can be outstanding for 60 s.
Earlier releases had the same flaw after a lost reply or a change of leader, for every recorded request. The same limit could evict the idle tick and the placement that proves a fork.

**Fix.** A result expires by age: after at least ten minutes under one leader, and only if 256 newer ones exist (`manager/result_expiry.rs`). No other operation expires.
The result of an unretained snapshot also expires after 2,048 later operations, which bounds what a machine's certificate can add. Repeating that request would only take one more unretained snapshot.
Keeping the result in the leader's memory was rejected, since a new leader lacks it. Removing it at the reply was rejected, since the reply can be lost.

**Tests.** `a_restore_whose_reply_waits_for_the_stores_runs_once`, `a_repeat_at_a_new_leader_has_no_effect_after_many_other_operations`, `a_result_that_is_not_among_the_newest_expires_after_ten_to_twenty_minutes`.

**Cost.** The catalog holds the results of up to twenty minutes. While it has over 256, the leader commits one small entry every ten minutes. No format changes.

**Open.** A request that is repeated after its result has expired is executed again, so a restore revokes the actions since its first execution.
That takes a command that is suspended for over ten minutes before it has the reply, while 256 other operations finish.
A request carries no time, so the leader cannot distinguish such a repeat from a new request. No fix was tried, for lack of time.
`known_issue_a_repeat_has_no_effect_after_its_result_has_expired` shows it at the managers. It was not run on real processes.

**Measured cost.** The leader scans the results linearly. In an independent model tester's loop of creations and deletions on 32 connections, the rate fell from 300 to 65 creations a second,
and 30,060 finished in 240 s, against 98,560 before the fix. `catalog.log` reached 1.9 MB.

**Fixed later.** Such a repeat now fails. The test is `a_repeat_has_no_effect_after_its_result_has_expired`.
