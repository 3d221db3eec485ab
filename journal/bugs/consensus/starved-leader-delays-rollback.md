# A starved leader detected a lost zone after 9.7 s

**Found by** a run on 125 hosts, and reproduced on one by an independent model tester.

**How it showed.** With a failure timeout of 2 s, the rollback for a lost zone began after 9.7 s, and its third replicas after 32 s.

**Cause.** The failure detector's clock advances by at most 100 ms for each poll, so that a pause of the leader is no node's silence. A leader that got a quarter of a core
was paused most of the time, although it kept receiving the other servers' statuses.

**Fix.** The leader counts rounds in which most servers report. The time that its clock has skipped in a round counts against each node that has missed the last three,
up to a quarter of the timeout for one round. Store outages count the same time.

**Rejected.** Advancing the clock itself would shorten the timeouts of link probes while their answers wait in the leader's queue, and so evict healthy servers. Counting a pause as soon
as half of the servers have reported makes the other half look stalled.

**Test.** `a_starved_leader_loses_only_the_silent_server_and_in_time`.

**Cost.** None for a leader that is polled on time. A starved one still needs three of its rounds more than the timeout, and its other timeouts still stretch.
