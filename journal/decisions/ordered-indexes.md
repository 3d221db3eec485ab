# Ordered indexes

## Problem

A market search scanned every row on the tick thread: 41 ms for 123,000 listings, and 26 ms for a rank. The target was 50 µs among 100,000 rows, with no tick gap when an index is rebuilt.

## Options

| Option | Verdict |
|---|---|
| A tree in memory, derived from the rows like the position index | Not built. It writes nothing, but needs an overlay for staged writes, and a rebuild after every migration and load. A handler that meets a half-built one must finish it, wait or fail, after every failover. The table would also have to call game code. |
| One row for each entry, keyed by the index key | Not built. Row keys have 64 bits, and a rank would still be a scan. |
| **A B+ tree with counts, whose nodes are rows of the object** | Chosen. Staging, undo, snapshots, migration and lazy loading already handle rows, so none of them changed. |

With the `dev` profile on a busy machine, a page takes 12.6 µs, a rank 2.7 µs and an update 9.1 µs (medians; `docs/collections.md` has the rest).

## Costs

An update rewrites one node of each level for the removal and for the insertion, because inner nodes hold counts. Nodes are therefore small, 400 bytes, which is up to about 3 KB for each update at 100,000 rows
(computed, not measured). Rows that change twice in an epoch are saved once.

A stored index can disagree with a patched `get_key`, which a derived one cannot. The header has the versions of the index and of the component. Without a new version, each row that a scan
returns is compared with its entry, and a mismatch starts a rebuild. That alone left counts wrong, so the patch check also compares every index with its rows. The nodes use a tag of the game's, so a build without the index is refused, and cannot write rows behind its back.

A build starts at the first read and not at the patch, which would have to load every cold object.

## Measurements

From `cargo bench -p worldcut-core --bench collections`, on a quiet 32-core machine: the worst of three runs. Each is a whole handler, and a request by key includes its delivery.

| Operation | Median | p99 |
|---|---|---|
| A page of 20 rows and a count, among 100,000 rows | 12.0 µs | 16.2 µs |
| A rank among them | 2.0 µs | 2.6 µs |
| A change of one row's key | 7.5 µs | 9.5 µs |
| A page by key, among a million listings in 1,000 objects | 13.4 µs | 20.7 µs |
| A new listing there | 3.8 µs | 11.9 µs |
