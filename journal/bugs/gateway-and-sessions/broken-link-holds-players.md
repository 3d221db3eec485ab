# One broken link kept some players waiting for 12 s

**Found by** an independent model tester.

**How it showed.** `small.toml` with six machines and twelve servers, and a partition between two machines for 17 s. The median player resumed after 3.5 s, and the slowest 1% after 12.0 s.

**Cause.** The rollback excludes the servers of one of the two machines, but that machine's gateway still cannot reach the other's. It closed such connections only after 2 `T` + 3 s without an answer,
which is long enough to rule out a dead server. That time began again at the rollback.

**Fix.** A completed snapshot proves that the server works. If one completes that was cut after the last repeat of a request, and the server has sent this gateway no event at all for `T`, the connection is closed.
The slowest 1% then resumed after 6.8 s, in one run on a busy host. With a long interval between snapshots the old timeout remains.

**Test.** `a_server_that_saves_snapshots_and_sends_no_event_closes_the_connection_after_one_timeout`.

**Cost.** One map insertion for each batch of events.
