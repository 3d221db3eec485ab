# A slow store never collected garbage

**Found by** an independent model tester of the stores and the data path.

**How it showed.** With syncs of 600 ms a store grew at the rate of the writes, until the leader removed periodic snapshots from every
store.

**Cause.** Garbage collection and merging needed a snapshot of the last 500 ms, which that store never had.

**Fix.** Both work up to the store's newest complete snapshot of the current generation. Counting as whole still needs a recent one.

**Test.** `a_store_that_always_trails_the_quorum_collects_garbage_and_merges`.

**Cost.** None. In the tester's run the slow store now peaks at 21 MB, and the others at 14 to 17 MB.
