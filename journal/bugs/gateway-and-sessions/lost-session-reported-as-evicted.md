# A session that old disks had lost was reported as evicted

**Found by** the simulator, in seed 47001199. It was not shown on real processes.

**How it showed.** After a cold start from old disks, a client whose durable actions were gone got `session_expired` without `history_lost`.

**Cause.** The disks had a restore, but no snapshot with the session that the client began after it. The session before the restore had the same
connection and more actions, so the check for lost results took it for the client's, and found nothing missing.

**Fix.** That check ignores the sessions that the last restore has ended.

**Test.** `a_client_whose_whole_session_is_on_the_other_branch_learns_of_its_loss`.

**Cost.** None.
