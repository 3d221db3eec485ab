# A zone's split did not end in an evicting world

**Found by** an independent model tester of the core.

**How it showed.** With `server.max_resident_bytes` at 8 MiB, `zone split` had moved 753 of 1,500 objects after 45 s, and made no more progress.

**Cause.** A misplaced object that was not resident got a miss, and left the list. The next search began only after the whole list, by which time the later misses had evicted it again.

**Fix.** Such objects stay at the head of the list, and at most one tick's worth is loading.

**Test.** `a_split_migrates_each_nonresident_object_in_the_tick_after_it_has_loaded`.

**Cost.** Nonresident objects migrate at 32 for each round trip to a store, or for each tick if that is longer.
