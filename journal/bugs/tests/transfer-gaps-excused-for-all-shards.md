# The simulator excused a gap of the transfer log for every shard

**Found by** an independent model tester, who read the checks.

**Cause.** Losses on any two stores excused all shards from the lowest copied epoch of any group, and so did one store's expiry. Any gap turned off the check of the indexes, and excused every missing send.

**Fix.** A shard's gap needs a loss or an expiry on two stores that have held that shard, and only its own group's reports count. The index check always runs, and a missing send must be in a gap.

**Test.** Every random schedule. None failed under the narrower rules.

**Cost.** None. One shard's gap still skips the sums of all shards for those epochs, since an object can pass through that shard within an epoch.
