# Ids can repeat across histories, and can run out (open)

**Found by.** The model that designed [the ids](../../decisions/ids.md), as a documented limit.

**How it shows.** Two clusters that continue one snapshot without knowing of each other, and reach the same generation, share an id with a
probability of about `n` in 2^35 or 2^39, for `n` ids in one shard. About 290 successive restores from a backup use up the range. Neither was seen
without editing the random draws.

**Why no fix is possible.** An id has 64 bits, and a shard has 2^50 of them.

1. *Collisions.* Two clusters start from the same bytes and cannot communicate. Their clocks and hosts may be equal too, as in a cloned virtual machine. Whatever the scheme, their first new ids are then independent draws from one
   distribution `p` over `N` ids, and are equal with a probability of `Σp² ≥ 1/N`, which is above zero for every width of an id. Only a party that both can reach prevents it. The claims in a shared backup are one.
2. *Exhaustion.* A restore cannot know which ids the lost cluster generated after its last push, nor whether an earlier restore still runs. To reuse none, it must leave each of them all that it may have generated, `B` ids.
   So `R` restores need `R × B ≤ 2^50`. A lost cluster is allowed 1,024 generations, or `B = 2^40`, which bounds `R` by 1,024. The random part of the skip lowers that to about 290. Without it, restores of separate copies would always collide.

Either limit can thus be traded against the other, and neither removed. Wider ids would make both negligible, but `ObjectId`, `ItemId` and
`UniqueId` are 64 bits in every stored value of every game, in the client protocol and in four SDKs, and the engine cannot find them inside a game's
blobs to convert them. An operator who knows that a drill is gone can delete its claim, which frees its range.

**Tests.** `known_issue_restores_of_separate_copies_of_a_backup_never_share_an_id` sets the draws to the worst case. It and `known_issue_a_backup_allows_any_number_of_restores` are expected to fail.
