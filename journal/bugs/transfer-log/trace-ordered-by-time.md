# `item trace` named a former holder

**Found by** an independent model tester.

**How it showed.** A player minted an item, migrated and gave it away within one epoch. The trace was `send`, `receive`, `mint`.

**Cause.** Only a receipt waited for its send. The records of one object in two shards were ordered by their millisecond, and then by shard.

**Fix.** An item leaves only the object that holds it. The merge of the shards follows that, and backtracks, since an item can return to an object within an epoch. Times decide only what no cause does.
A counter of migrations in each record would also order the payments of a migrating object, but changes a stored format and helps no existing record.

**Tests.** Those in `admin/transfers/order.rs`, whose clocks all run backwards.

**Cost.** A map of the items in the result. An object's records without a common item, in one epoch and two shards, are still ordered by time.
