# A full snapshot kept up to another `server.max_resident_bytes` in memory

**Found by.** An independent model tester.

**How it showed.** With a limit of 256 MiB, 750 MiB of rows, random reads and a five-minute interval, a server grew from 399 to 601 MiB during `snapshot create --full`.

**Cause.** If cuts are rare, one cut starts the scans of all shards, and their bases are then written in turn. A scan keeps the rows of an object that is evicted, and so does
the encoder. Such an eviction freed nothing, but it lowered the count, so misses loaded as much again.

**Fix.** While a shard has an unfinished base, the objects that were resident at its cut are not evicted. Those that were loaded or created later are.

| Alternative | Why not |
|---|---|
| A cut for each shard's scan | It forces hundreds of snapshots, and a server with one shard still doubles. |
| Counting the rows that scans keep | The server would evict every object without freeing any memory. |
| Reading such rows from the stores | The base's read would need objects that are added after its cut. That is a larger change to the path that saves rows. |

**Test.** `only_objects_whose_rows_no_base_keeps_are_evicted_during_a_full_snapshot`.

My first version also kept objects that had changed since the cut. A second tester grew 600 of them, and got 633 MiB of rows with a limit of 64. A change now makes an object evictable again
(`an_object_that_changes_during_a_full_snapshot_is_evicted`), and the base then keeps its other rows.

**Cost.** More misses until the first bases have ended, since newly loaded objects have little room. The before-images of rows that change during a scan still come on top of the limit.
