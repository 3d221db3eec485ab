# A starved server costs a rollback after each probation (open)

**How it shows.** A server has the CPU time for heartbeats while it is empty, and falls silent once it has shards. Each refill costs a rollback. From the second on,
probation delays the next by 10 s, and four times as long after each repeat, up to an hour.

**Cause.** An empty server gives the leader no evidence of what it can carry.

**Why no rule of the leader fixes it.** In the test, the leader sees a server fall silent for 3 s, return empty, and answer on time. It sees the same in
`a_server_that_was_declared_lost_rejoins_empty_and_gets_its_shards_back`, which requires a refill within 3 s. A fix needs new evidence, such as a trial run of a
copy of a shard before each refill. That was not built.

**Test.** `known_issue_each_starved_server_costs_at_most_one_rollback`, expected to fail.
