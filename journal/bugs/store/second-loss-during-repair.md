# A second loss during a repair stops saving (open)

**Found by** a model developer, in a run at full size, where saving stopped for 26.6 s.

**Cause.** A delta counts only on a store that has the chain before it, and a snapshot needs two such stores. After two losses a group has one, until a copy is whole.

**Fix.** None with three replicas. Counting a store without the chain would report an action as durable that the loss of one more disk destroys. A copy that restores a quorum is already unpaced, and precedes all others.

**Test.** `known_issue_saving_continues_after_a_second_loss_during_a_repair`.
