# Operations on large objects

## The problem

An object was one sorted `Vec` of rows, and so was a handler's staging buffer. An item's row is keyed by its id, so
listing a pocket decoded every item. The `auction_house` example was reported to stall for 18 s with 20,000 lots.
An audit of the game API found more of the kind:

| Was linear | Now |
|---|---|
| Inserting or removing a row, in the object, the staging buffer and undo | `SortedList`: a `Vec` up to 256 elements, and a B+ tree of such leaves above |
| `list_items`, `get_next_item`, `Asset::All`, `destroy_object` | A pocket index, only in large objects; balances by key range |
| `get_next` after removals in one handler, which passed every earlier removal | Removals have their own list, and a search records the ranges that it passed |
| `mint_currency` and `publish_event`, which summed the handler's earlier calls | Running totals |
| The first write during a scan, which copied the whole object | A large object is captured row by row |
| `get_visible`; each further `patch_blob` of a blob; each departure from a zone | Binary search; in place; a queue |

Still linear, in what they copy: a migration, a round of replicas (visible rows only), and a handler's first
`patch_blob` of a blob.

A `BTreeMap` of rows was rejected on arithmetic: eleven slots for the smallest object, and nodes about half full after
ascending inserts. Keying items by pocket would have changed the archive format. With the chosen form an `Object` still
has 48 bytes and a row 40, which a compile-time assertion checks. A large object pays 16 bytes more for each item.

## Measurements

`cargo bench --profile quick -p worldcut-core --bench rows`, in ns for each operation: the range of three alternating
runs, on a machine whose load average was above its 32 cores.

| Operation | 10 items, before | after | 100,000 items, before | after |
|---|---|---|---|---|
| Move gold | 508–1,205 | 538–707 | 539–965 | 761–868 |
| Update a row | 238–505 | 265–626 | 334–740 | 310–1,220 |
| Fill and empty an escrow | 1,328–2,785 | 1,207–2,569 | 12,087,266–13,921,939 | 2,026–2,263 |
| List items, per item | 56–61 | 63–71 | 119–127 | 83–93 |
| Set rows in reverse, per row | 83–92 | 86–100 | 27,134–32,123 | 235–300 |
| Pop rows and undo, per row | 456–533 | 418–482 | 775,505–929,628 | 1,017–1,271 |
| Mint gold, per call | 83–100 | 87–107 | 37,913–39,917 | 71–79 |

The first version (`f53c3eb`, replaced in `b06c880`) edited a row through a closure that returned the new element. Moving gold in a small object took
15 to 40% longer, in stalls on copies of the unaligned value. The list now returns an index and a reference. Reads
also skip the stored rows for the attached pocket's balances. **Small objects still pay about 15%** in this benchmark,
whose data is all in the cache: the medians of nine runs, twice, were 572–580 ns against 490–501 for moving gold, and
290–303 against 252–263 for updating a row. The effect on a whole server was not measured.

On a cluster of three servers (dev build, load average up to 130), `auction_house` with an action that lists 500 lots a
second settled all 20,000 without a rollback. The longest reported tick gap was 89 ms.

## Pipelined border crossings

There were two causes. Each crossing rejected up to 1,024 requests behind it, which the gateway sent again; it now
restarts from a window of 8. And a client that pipelines acknowledges nothing, so each crossing moved and journaled a
result row for every earlier one; a migration now packs 64 results into one compressed row. That term remains, at a
64th of the rows and at most 256 pages for a session. Deferring the migration would have removed it, but the next
action would then run with the replicas of the wrong zone.

CPU time of a whole cluster of three servers for each crossing, in ms, from single runs. The two changes were not
measured apart.

| Crossings | 100 | 500 | 2,000 | 6,000 |
|---|---|---|---|---|
| Before, release build | 1.1 | 1.1 | 2.5 | 4.7, unfinished after 45 s |
| After, dev build | 0.8 | 1.0 | 1.7 | 1.5, in 21 s |
