# A follower stopped at a lost snapshot, and segments outlived their copies

**Found by** an independent model tester, by reading.

**How it showed.** If the stores lost a retained snapshot before `backup follow` had passed it, the backup never advanced again. Separately, a prune whose
`--keep` covered less time than `--keep-continuous` deleted no segment, although those before the oldest copy cannot be restored.

**Cause.** The segments pass through every retained snapshot, and only a push knew to omit a lost one. Segments expired only up to a copy of the right age.

**Fix.** The follower omits it too. Segments also expire up to their cluster's oldest copy.

**Tests.** `a_follower_passes_over_a_retained_snapshot_that_the_stores_have_lost`, `segments_expire_up_to_a_copy_of_their_own_cluster`.

**Cost.** None.
