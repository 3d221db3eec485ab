# Commands could wait for good

**Found by** a model's design review.

**How it showed.** By reading: a drain, a removal or a restore that made no progress, in a cluster that was not blocked, never returned. Nor did the wait for an added node.

**Cause.** Each `Pending` reply renewed the only timeout.

**Fix.** The leader reports moved shards and replicas as steps, and a request fails after 10 minutes without one. A local node has 2 minutes to report, and one on another host an hour.

**Tests.** `a_drain_that_makes_no_progress_fails`.

**Cost.** A single step that takes over 10 minutes fails the command; the leader continues, and so does a repeat.
