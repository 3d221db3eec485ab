# The dashboard named a zone's old server, and a follower said "not saving"

**Found by** a model tester of the pages, in Chromium.

**How it showed.** The line under the map kept a stopped server. A follower with a shorter `snapshot.interval_ms` than the leader showed a false alarm.

**Cause.** The line was written only by pointer events. The overview had the serving manager's interval.

**Fix.** Each refresh describes the last point again. The leader's status has its interval.

**Tests.** Two in `dashboard.test.mjs`: the details of a zone, and the follower's interval.

**Cost.** None.
