# A full store stayed full after every snapshot was deleted

**Found by** an independent model tester of the stores and the data path.

**How it showed.** With 48 shards on 128 MiB, compaction spent its reserve before any file was empty, and nothing became durable again.

**Cause.** Only a whole file frees space, and one log or base file had more live data than the reserve could take. The limit on new bases
was never set. The older test had two shards.

**Fix.** A file is closed at an eighth of the reserve, and a full store empties one with a 32nd of garbage. A new base takes unreserved
space, unless the old one's file can then be emptied. The newest layers are merged under pressure too. With only that, the tester's script
caught a store that had just cleared its error and filled again while it caught up. The error now lasts until half a reserve is free, or 60 s; 4 s was too short. Files that were written before a disk shrank, or by an older build, can still be too large to empty.

**Test.** `a_store_whose_log_has_filled_its_disk_recovers`, `a_store_of_many_shards_that_pins_have_filled_recovers`.

**Cost.** More and smaller files where the disk is under 72 times `store.segment_bytes`. More merging while space is low.

**What remains.** A store that has cleared its error can be full again for some seconds, while writes resume and its merges use space
that they have not yet freed. In 16 clusters that happened in two, and every store had cleared its error within 30 s of the deletion.
Counting compaction's pending garbage as free space might remove it, and was not tried.
