# Two lost disks lost cold rows that the third store had

**Found by.** An independent model tester. It had been a known issue, and an exception in the guarantees.

**How it showed.** One store was down for one action, and the other two lost their disks. The world blocked with `no store can supply shards`, although
no evicted row had changed since its creation.

**Cause.** A store read cold rows only from the requested snapshot. Three bounds were also higher than needed: a read-only use raised an object's minimum
epoch, a lazy load gave every object the loaded snapshot, and a stream kept the highest epoch that any object had ever had.

**Fix.** An object's minimum epoch is that of its last change. A lazy load takes it from the deltas that it skips, down to the end of the last merged layer.
A store that lacks the requested snapshot reads its newest one from that epoch on. It cannot tell which of its epochs a rollback has abandoned, so each
table records the epochs that it has passed through, and the query lists them.

**Rejected.** `Requirements::find_newest` finds nothing once a rollback has followed the store's last epoch, and the rewrite itself can cause one. The
placement's generation ends lack each generation's first epoch. Evicting only what all three stores have synced would have to stop while one is down,
which is when it matters.

**What remains.** A change that only the two lost disks had, to an object that no server has in memory: no copy exists. The bound is conservative in two
cases. A lazy load does not see which objects a merged layer changed, so the third store must have that layer's end, which is at least `store.merge_delay_ms`
older than the load. And a table remembers its last 64 rollbacks.

The same holds for a full snapshot. To do better, a server must prove that an object is equal in two snapshots, of which one is gone:

| Evidence | Why it fails |
|---|---|
| The object ranges in a merged layer's page table | A page spans many objects that it did not change. A base has every object. |
| The checksums of the pages that the load skipped | One changed object changes its page, and shifts all later ones. |
| The number and size of an object's rows | A lazy load does not know them, and they can be equal after a change. |
| An epoch or a digest for each object in each base and merged layer | It works, but needs a new archive format, and a lazy load would read it for every object. Not built. |

`known_issue_a_store_that_has_lagged_since_before_a_full_snapshot_supplies_unchanged_rows` shows it.

**Later: evicted objects.** Their rows have been in memory, so the server can hold the evidence itself. An eviction now records a 64-bit checksum with the size, and every installation checks it.
If no store accepts a read, a miss or a base tries once more with a *fallback query*, which only the objects without a checksum limit. A mismatch [ends that for the store that sent the rows](refused-rows-end-every-fallback.md), and the cluster blocks as before if no other has them.
The first query stays strict, since the third store is always slightly behind and would fail many checks.

`a_lagging_store_supplies_the_unchanged_evicted_rows_of_a_later_full_snapshot` shows it, and `a_lagging_store_supplies_no_evicted_object_that_a_later_full_snapshot_has_changed` the mismatch.
It costs 8 bytes for each nonresident object, and a hash at each eviction and miss, which was not measured. The expected failure remains: one object whose rows have never loaded still sets the bound of its shard's base.

**Why no fix exists for a changed object.** While a store is down, a change is on two disks and in memory. Once the changed objects exceed the limit, the server must drop one, exceed the limit, or refuse work.
Evicting unchanged objects first was worked through, and not built. The clock already evicts the objects that have been idle longest, so that would gain time only where most uses change nothing.

**Tests.** `lagging_replicas.rs`. Its random test loses two disks of a group after any seed, with a limit or in the middle of a lazy load.

**Cost.** One hash insertion for each skipped change during a lazy load, and a longer query. No stored format changes.
