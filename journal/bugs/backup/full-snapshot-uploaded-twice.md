# `backup follow` uploaded a full snapshot twice (partly fixed)

**Found by** a model in review, and shown by an independent model tester.

**How it showed.** After `snapshot create --full`, a backup of 60 MiB grew by 120 MiB.

**Cause.** The stores drop a shard's deltas once they have its new base. The segment that ended at the full snapshot then got every shard whole, and so did the push of that snapshot.

**Fix.** A segment that ends at a retained snapshot stops as soon as most of its layers are bases. The follower pushes that snapshot instead, which was due anyway, and continues from the new copy.

**Test.** `a_follower_uploads_the_shards_of_a_full_snapshot_once`.

**Cost.** That push runs in the foreground. It also has the other shards' changes since the last copy, so the next segment is a little later.

**Open.** A segment that ends while the servers are still rewriting gets the bases of the shards whose deltas are already gone. A push in its place would add a copy at each interval, and each counts toward `--keep`.
A copy that referred to packs would change the format and the prune. It has no test, since it depends on the stores' garbage collection overtaking a running follower before the rewrite ends.
