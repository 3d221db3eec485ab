# Lost shards were not rewritten before the next periodic cut

**Found by** an independent model tester of recovery.

**Symptom.** With a five-minute interval, a server's exit 45 s after the loss of two disks lost durable payments that memory had held all that time.

**Cause.** Only a write tells a server of the loss. The leader cut for that only in an idle world, and not while any retiring store was up, even an empty one.

**Fix.** It cuts whenever no store of a group has the newest snapshot and no snapshot is open.

**Test.** `lost_shards_are_rewritten_before_the_next_periodic_cut`.

**Cost.** An extra snapshot while all stores of a group are behind.
