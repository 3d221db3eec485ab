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

**A second attempt** timed each part of a step, with 1,000 servers, once for each variant at a load average of about 150.

| Part of a step after the return, ms | Before | After |
|---|---|---|
| The search of all stores for each group that lacks a rack, in nine steps | 51 to 57 | 9 to 14, since the groups take turns |
| The links of each retiring store, for which every shard was visited | Up to 34 | Up to 18, with the servers indexed by group |
| The admission of 332 servers, in each step for 7 s | 14 to 28 | 12 to 31 |
| The whole step that plans their refill | 98 | **96 to 147**; unchanged code |

Steps above 50 ms fell from 13 to 5, so the target is still missed. The loss had steps of up to 100 ms, nearly all for choosing the lost shards' servers. Two ways to spare the admission its lookups gained about 5 ms, and were dropped, but the column "After" has them.
The turns begin above 131,072 pairs of a group and a store, which the customer's cluster does not reach. With 1,000 machines the last group's copy starts about 18 s later. `the_groups_that_lack_a_rack_are_searched_in_turns` counts the searches.

**Test.** `many_costly_requests_are_evaluated_in_turns`.

**Cost.** With 1,000 machines and 256 such requests, each is evaluated only every 5 s. With the customer's 125 machines that is every 0.25 s.
