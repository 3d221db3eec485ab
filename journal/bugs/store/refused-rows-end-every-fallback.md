# Rows from an old disk ended every fallback query

**Found by.** An independent model tester, who checked [the fallback query](two-lost-disks-lose-cold-rows.md) before its release.

**How it showed.** Two disks were lost, and an old copy replaced one. That store answered the fallback query, and its rows failed their checksum. The lagging third store started 6 s later
with every row, but the cluster stayed blocked with `no store can supply shards`.

**Cause.** Each failed check costs a base another cut, so a server allowed one failure for all of its shards until a snapshot completed, and none could. A miss likewise waited for a finished read.

**Fix.** The limit is now one failure for each store and shard. A store whose rows were invalid gets the strict query, while the others get the fallback query in the same fetch.
So it can still supply the rows once it has a recent snapshot. A base forgets those stores with the next complete snapshot, and a miss with its next finished read.

**Test.** `a_lagging_store_supplies_evicted_rows_after_those_of_an_older_disk_were_refused`, with and without a miss.

**Cost.** A base can take one more cut for each store of its group.
