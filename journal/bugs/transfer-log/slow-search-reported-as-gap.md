# `transfers list` took a slow search for a gap

**Found by** a developer, as the limit of [an earlier fix](list-invents-gaps-and-amounts.md).

**How it showed.** If the only stores with the records took over 10 s for an answer, the command succeeded without them, and reported a gap.

**Cause.** A store sent nothing while a query was queued or running, so the reader could not tell it from one that was down.

**Fix.** The store answers each repeat of a search with `InProgress`. The reader then waits for up to 60 s, after which the command fails. Only 10 s without any answer count as down.
Repairs and `transfers follow` ask again by themselves, and get no such answer.

**Test.** `a_slow_search_is_awaited_and_is_never_taken_for_a_gap`.

**Cost.** Two small messages a second for each slow search. While a store's disk hangs, a search with a real gap takes 60 s, and fails if that store holds the shard.
