# After a fork, a store served cold rows of the other branch

**Found by** a model developer, in 1 of about 1,000 new seeds: 9100496 with `--disasters stale-cold-start,restore-tree`.

**How it showed.** `ConsistentCut` failed, since an object had the hot rows of one branch and the cold rows of the other. The world saved that mixture.

**Cause.** The first branch had rolled back to snapshot 9, and had abandoned epoch 10. A cold start from older disks completed epoch 10 and loaded it, so the stores cached views of it. An operator chose the first branch
within their lifetime of 20 s. A miss accepted any snapshot from epoch 7 on. The cache asked only the lineage, for which every lower epoch of a history is an ancestor.

**Fix.** A cached view must be of the requested snapshot, or of an epoch that the query lists as an ancestor. A lagging store's snapshot already had to, and both now share that check.

**Test.** `a_cached_view_of_an_abandoned_epoch_answers_no_query_of_the_same_history`.

**Cost.** A server that has skipped a view's epoch in a merged layer causes a new view, which shares the old one's segments.
