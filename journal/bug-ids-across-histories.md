# Ids can repeat across histories, and can run out (open)

**Found by.** The model that designed [the ids](ids.md), as a documented limit.

**How it shows.** Two clusters that continue one snapshot without knowing of each other, and reach the same generation, share an id with a
probability of about `n` in 2^35 or 2^39, for `n` ids in one shard. About 290 successive restores from a backup use up the range. Neither was seen
without editing the random draws.

**Why no fix is possible.** Both clusters start from the same bytes, and cannot communicate, so only chance separates their ids. An id has 64 bits,
of which 50 are the serial, so the probability of a collision is above zero, and the range is finite. The two limits also trade against each other:
a skip twice as wide halves the probability and the number of restores. Wider ids would make both negligible, but `ObjectId`, `ItemId` and
`UniqueId` are 64 bits in every stored value of every game, in the client protocol and in four SDKs, and the engine cannot find them inside a game's
blobs to convert them. Where clusters do share a backup, their claims in it already keep them apart.

**Test.** `known_issue_restores_of_separate_copies_of_a_backup_never_share_an_id`, expected to fail, sets the draws to the worst case.
