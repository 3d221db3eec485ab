# Misses and standbys exceeded the memory limit

**Found by.** An independent model tester.

| How it showed | Cause | Fix |
|---|---|---|
| 40 simultaneous misses of 8 MiB took 0.9 GiB on the server, and 1.1 GiB on each store. | A read had 256 objects and a chunk 32, whatever their size. | A read ends at 8 MiB of evicted rows. A store ends a chunk at 2 MiB, by its page indexes and collapsed deltas, which also covers a lazy load. |
| A system that ignored `not_resident` kept its server at four times the limit. | Each missed object was exempt from eviction for 200 ticks, unless it was used. | Those take at most an eighth of the limit, or 16 MiB. The oldest lose the exemption, and reads for ticks pause while the newest alone exceed it. |
| A standby grew with each player who had logged in since `patch prepare`. | It never dropped a kept player. | Each load of further deltas drops those without a connection. |

A store's cache of collapsed deltas had no limit either. It now has 256 MiB.

**Rows that compress well.** A page index has no decoded sizes, so after a lazy load a chunk could have 32 objects of 16 MiB, and a stream's chunk 255 times its 512 KiB.
The layout bounds them without a new format: a block ends with the page that takes it past 1 MiB, so its other pages share that size, and LZ4's ratio bounds the last.
Listed objects are divided by those estimates, and a stream has a chunk for each 8 MiB of them. They stay estimates: one large page among many small ones counts as their mean,
so 32 such objects can reach about 18 MiB. [Mixed rows](mixed-rows-stream-in-large-chunks.md) needed a second fix. A read that includes the last object of a block can take one more chunk.
The tests are `a_read_of_listed_rows_that_compress_well_has_chunks_of_bounded_size` and `a_stream_of_rows_that_compress_well_has_chunks_of_bounded_size`.

**Tests.** `a_read_of_large_listed_objects_has_chunks_of_bounded_size`, `only_a_limited_size_of_missed_objects_is_protected_from_eviction` and
`a_standby_drops_the_cold_rows_of_a_player_who_has_left`. The cache's limit has none.

**Cost.** Large objects take more round trips. A full server loads about 50 MB/s or more for timers and systems, divided evenly among its shards.

**Regression**, found by an independent model tester. One player's misses delayed the timers of a shard's evicted objects by 23 s, for as long as they lasted. They counted towards the pause of reads for ticks, but never paused themselves. Only the misses of ticks count towards it now, so a shard can hold its share for those beside the last 6 ticks' misses of requests. The test is `only_the_misses_of_ticks_throttle_the_reads_for_ticks`.
