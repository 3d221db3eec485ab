# Requests from many machines held the leader's thread for over a second

**Found by** a developer, who ran the real managers among 1,000 fake machines with 16,000 shards, and timed each of the leader's steps.

**Cause.** The leader evaluates every waiting request after each commit, and up to 256 wait. A drain, a `patch prepare`, a restart's lease and a change of the topology each visit all shards or nodes.
Only the first evaluation that proposes a change has any effect.

**Fix.** `manager/admin/budget.rs` lets those requests visit 131,072 shards and nodes between two reconciliations, and one more evaluation follows each commit. The request that has waited longest goes first.

| Longest step, CPU time in a debug build on a busy host, one run each | Before | After |
|---|---|---|
| 250 drains at once | 1,400 ms | 52 ms |
| `patch prepare` on every machine | 1,235 ms; stopped after the first second | 108 ms |
| `patch activate` | Not reached | 55 ms |
| SIGTERM to a third of the machines, and then to all | 56 ms | Not repeated |
| A zone's loss, and its return | 72 ms, 160 ms | Not repeated |

**Still open.** With the manager and the protocol optimized, at a load average of 60 to 90, the longest steps were 52 ms for the drains, 49 ms for SIGTERM, 32 to 52 ms for the zone's loss, and **64 to 97 ms** for its return
(three runs), against a target of 50. About four steps of the return exceed it. A flat profile showed no single cause. That build ran `patch prepare` only for its first second, with 36 ms.
A test of these would be a test of time, so there is none.

**Test.** `many_costly_requests_are_evaluated_in_turns`.

**Cost.** With 1,000 machines and 256 such requests, each is evaluated only every 5 s. With the customer's 125 machines that is every 0.25 s.
