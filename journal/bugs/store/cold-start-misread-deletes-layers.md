# A store that is low on space deletes intact layers after long misreads at its start

**Found by** an independent model tester of the stores.

**How it showed.** Three stores were two thirds full. After a cold start, all of them read a flipped bit from their packs for 27 or 38 s. No store could supply the shards afterwards.
With free disks, or a fault of 20 s, nothing was lost.

**Cause.** By the code, `ReadRetry::may_add_blocks` ends its protection 30 s after the start of a store that is low on space, so that permanent damage does not fill its disk.

**Not tried**, for lack of time: to keep that protection while no other store of the group is whole.

**Test.** None yet.

**Fixed later** by [one damage state](../../decisions/store-damage.md): those layers now go only with the leader's proof. The test is
`a_store_that_is_low_on_space_keeps_its_layers_however_long_it_misreads_from_its_start`.
