# Snapshots lag while the world changes faster than the disks write (reduced, open)

**Found by** the benchmark's rewrite of every object.

**How it shows.** In the simulator, actions rewrite the players in turn, two and a half times as fast as the stores write. No action is lost, but each takes ever longer to become durable.

**Cause.** Each open snapshot stores its own copy of every row that has changed, and up to a dozen are open. The lag levels off only once each has the whole world.

**Fix.** A server reports a large backlog once a part is not durable after 1 s and such parts exceed a 64th of `server.max_journal_bytes`.
The leader then keeps one snapshot open, so a row that changes again meanwhile is written once.

| Time to write the world | Longest lag in a minute, before | After |
|---|---|---|
| 2 s | 23.7 s | 8.3 s |
| 5 s | 37.1 s | 16.4 s |
| 15 s | 41.2 s | 37.8 s |

**Also tried.** A server refused new actions while a part was over 5 s late. That kept the sampled lag at 17 s where it was 41 s, but by dropping play, as a lower
`server.max_journal_bytes` already does. It cannot refuse the writes of systems and tick handlers, so players would pay for those and gain nothing. It was removed.

**What remains.** A consistent snapshot needs every changed row, so the lag is at least the time to write those. Only a slower tick could limit what systems change.

**Tests.** `snapshots_lag_by_a_few_times_the_duration_of_writing_the_world`, `the_limit_of_the_journal_bounds_the_lag_that_actions_cause`, and
`known_issue_the_lag_of_snapshots_does_not_grow_with_the_world`, which is expected to fail.

**Cost.** While parts are that late, a requested snapshot or the last cut of a handoff waits for the open ones.

**A second snapshot stayed open.** The test later failed at 10.4 s after an unrelated change of timing, and did so for one of eight seeds. A trace of the
stores' writes showed why: each server's part was half of that threshold, so the backlog began only with two parts, and one was always queued. The
compactions of two replicas in a row did the rest. The threshold is now a 256th, and the lag is 6.3 to 8.5 s over 24 seeds. My first guess was that each
completion ended the backlog for a second. It did, and a server now stays behind until a part is on time, but that alone changed only the larger world, from 16.5 to 15.5 s.
