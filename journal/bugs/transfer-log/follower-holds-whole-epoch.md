# `transfers follow` held a whole epoch in memory

**Found by** a model, in review.

**How it showed.** With minutes between snapshots, one epoch has all of that time's records. The follower held them three times: encoded, decoded, and as JSON.

**Cause.** Its window shrank to one epoch, and no further. It also encoded all lines of a window before it wrote one.

**Fix.** The window counts pairs of an epoch and a shard, so it can shrink to some shards of one epoch. The records' order was already by epoch and then by shard. Lines are encoded 4,096 at a time.

**Test.** `a_large_epoch_is_read_once_and_in_order_in_parts_within_the_limit`.

**Cost.** The cursor's format is unchanged, so it stays before an epoch until the last part, and a crash repeats that epoch's lines. One gap can become several lines. One shard's epoch is still read whole.
