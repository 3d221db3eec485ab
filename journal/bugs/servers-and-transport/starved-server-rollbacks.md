# A starved server cost a rollback after each probation (partly open)

**Found by** an independent model tester of the core under faults.

**How it showed.** Five of twelve servers shared one core with busy loops. Each fell silent once it had shards, and each refill cost a rollback.

**Cause.** A server that returned from a silence was refilled at once, and a probation ended unless the server's whole machine was later than the median one. Every machine
had a starved server, so none was. The leader ignored that the empty servers still missed heartbeats.

**Fix.** `manager/starvation.rs` lists the servers that have caused a rollback and still stall. The balancer gives them no shards, and a failover chooses them last.

| Five starved servers, 70 s, six runs each on a busy host | Rollbacks |
|---|---|
| Before | 12, 1, 4, 7, 10, 3 |
| After, in a debug build | 2, 2, 3, 1, 3, 3 |

**Test.** `a_server_that_keeps_missing_heartbeats_gets_no_shards_after_its_rollback`.

**Cost.** A server that returns from one long pause is refilled `T` / 2 later.

**A server that is on time whenever it is empty** cost a rollback after each probation, for good. A probation now records the server's process. If the same process fails after two of them, the third
ends only when it is restarted or undrained, or when the others lack the capacity. A crash starts a new process, so a handler that crashes servers keeps none of them empty.
The test is `a_process_that_falls_silent_after_two_probations_gets_no_shards_until_it_is_restarted`. The cost: a server that is cut off four times, each within ten minutes of the last time or of its probation, needs an operator.

**Still open:** such a server costs four rollbacks, not one. After the first, the leader sees the same in `a_server_that_was_declared_lost_rejoins_empty_and_gets_its_shards_back`, which
requires a refill within 3 s. A fix needs new evidence, such as a trial run of a copy of a shard, which was not built. The test is
`known_issue_each_starved_server_costs_at_most_one_rollback`.
