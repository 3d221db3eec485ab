# A rollback stays with a store whose reads are slow

**Found by** an independent model tester of disk faults.

**How it showed.** Each read of one store took 1.2 s more. A rollback of a 600 MB world took 16.6 s, and 3.4 s if those reads never returned. The time grows with the shards' size.

**Cause.** `Fetch::is_searching` leaves a store only when it stops answering, and `Streams::is_stalled` stops the answers only when one read exceeds the failure timeout.
`has_slow_disk` measures only writes of the log.

**Rejected.** A lower limit in `is_stalled` keeps fetches from opening while every replica is slow.
A takeover by throughput restarts the fetch, since each store has its own path, and would also fire when all stores are merely busy, as in every large rollback.

**Fix for a store that is slow from the start.** Until its first chunk a fetch has nothing to restart, so it hedges: every 0.3 s it asks one more store, and keeps the
first that sends a chunk. If all are busy, that costs at most four duplicate chunks from each. Paced fetches do not hedge, since they wait by design.

**Fix for one that becomes slow.** After 0.6 s without a chunk the fetch hedges again, unless so little remains that a restart would take longer. The other store takes
over only if its first chunk needs under 0.2 s, which a busy one's does not. A fetch asks at most four times, and restarts at most once. Reads of under 0.6 s go unnoticed.

**Tests.** `an_awaited_fetch_leaves_a_store_whose_reads_take_just_under_the_failure_timeout`,
`a_fetch_leaves_a_store_whose_reads_become_slow_after_its_first_chunk`.
