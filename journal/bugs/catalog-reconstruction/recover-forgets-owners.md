# After a recovery, a retained snapshot named other servers

**Found by** a model; it was a known issue without a recorded reporter.

**How it showed.** After the loss of every catalog, `snapshot export` and `object show` gave an object of a retained snapshot the server that had its shard after the recovery.

**Cause.** No layer names its server. Only the catalog had the owners, and its checkpoint omitted them for their size.

**Fix.** The checkpoint has the owners in each kept snapshot, as the shards that have moved since the previous one. A recovery merges those of every checkpoint and of the surviving catalog.
The last snapshot of each branch takes them from that branch's placement, and no longer from the new one.

**Test.** `the_servers_of_a_retained_snapshot_outlive_every_catalog`.

**Cost.** Each checkpoint grows by up to 7 bytes for each shard, and as much for each move between two kept snapshots, before compression. That was counted, not measured.

**Limits.** The owners are still a guess for a snapshot that is newer than every surviving checkpoint, if a shard has moved since, and for checkpoints of earlier releases.
