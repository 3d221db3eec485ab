# A full store with one busy shard never compacted again

**Found by.** An independent model tester.

**How it showed.** A burst of writes to one zone filled three small disks with logs. Merged, they would have taken under 1 MiB, but saving stopped for good.

**Cause.** The merge was limited to the free bytes, but the same plan then moved all other logged blocks of the shard. That filled the disk, and a failed
plan discards all its output. Every pass chose the same plan.

**Fix.** The inputs of a whole plan fit in seven eighths of the free bytes. That covers the same mistake in four more places: a merge on a store that is not
yet low, a new base, several merges of one shard, and a large shard after small ones. A shard's moves are made all or not at all. A merge of which no
two layers fit is still tried, because its output may be small, but in a plan of its own.

**Test.** `a_store_whose_disk_one_shard_has_filled_with_logs_recovers`.

**Cost.** None with enough space. Without, a shard's logs take several passes.
