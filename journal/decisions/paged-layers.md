# Paged layers: reading one object, or only the hot rows

**Problem.** A layer was a sequence of changes in no order, so every reader took the whole shard. For a shard of 130 MB on disk,
`snapshot history` of one snapshot took over 2 s, and a failover could not run a shard before all of it had arrived.

## The format

| Question | Choice | Rejected, on paper |
|---|---|---|
| The unit of reading | Pages of 32 to 64 KiB inside blocks of 1 MiB | A block for each page. Repair, scrubbing and backups would not change either, but the index and every loop over it would grow 32 times. |
| The index | Each page's first and last object, copied into the frame directory. One read finds an object's page, and the directory's checksum protects the page's. | An index that is read with the block costs a second read, or a cache. |
| The order | Sorted by object. Hot rows are paged too, since a character's items are hot. | An index over unsorted pages. A stream in order of ids would then read most pages for each chunk. |
| The classes | Each request names its hot tags, and the store adapts. A layer's tags affect only the cost. | Loaders that compare tags. A path can mix layers from before and after a patch. |
| A hot fetch | Empty blocks replace the cold ones, so the client's checks of continuity stay. | Hot rows that the store merges. That adds its CPU time to a failover. |

A server's scan yields rows in no order, so the server now keeps the keys of one shard's rows until the scan ends, and merges the sorted steps.
Sorting at the stores would write every new base twice, on three machines.

Deltas in the log stay unpaged: most are smaller than a page. A query collapses them in memory, and the store keeps that result for 20 s.
A server's misses name a newer snapshot each time, which would defeat that cache. But a nonresident object does not change, so any
snapshot from its minimum epoch on gives the same rows. The store checks the lineage, because a restore revokes snapshots in that range.

Compaction uses the same merge. It holds the final changes of unpaged inputs in memory, and no longer the keys of a whole base.
The one conversion of an old base therefore holds that shard, uncompressed, twice.

## Measurements

All are from a shared host of 32 cores. The new binary is a development build (`opt-level = 1`), and 7758c1f5 a release build.
Three machines have one shard each, with 17 KB for each object, under a light load. Each cell is the range of three consecutive runs at a load average of 40 to 60, in ms.

| Command | 600 objects, before | After | 45,000 objects, before | After |
|---|---|---|---|---|
| `status`, for the cost of any command | 23–69 | 11–13 | 33–75 | 11–13 |
| `object show --json`, newest snapshot | | 19–20 | | 20–21 |
| `object show`, with decoded components | | 39–48 | | 43–46 |
| `snapshot history`, two snapshots | 196–219 | 40–44 | 2,168–2,772 | 57–69 |
| `snapshot ledger` | 87–177 | 16–19 | 1,036–1,887 | 19–21 |
| `snapshot diff` over 10 s | 123–241 | 31–36 | 3,400–3,463 | 261–341 |
| `snapshot export --no-payload` | 47–109 | 24–32 | 1,232–1,399 | 134–143 |

With an empty page cache and 90,000 objects, `object show` took 26 to 45 ms in eight of twelve runs, and up to 348 ms at load averages of 170 to 480.

The steady cost compares development builds of the commit and its parent, run side by side for 120 s after a warm-up of 45 s:
60,000 objects, 24,000 messages and 1,200 payload writes a second, and 25 snapshots a second.

| | Before | After |
|---|---|---|
| CPU seconds of three stores | 13.1 / 12.3 / 12.1 | 13.4 / 12.4 / 12.4 |
| CPU seconds of three servers | 13.2 / 12.3 / 12.6 | 12.9 / 12.2 / 12.3 |
| MiB that the stores wrote | 233 / 237 / 230 | 237 / 237 / 234 |

No base was replaced in that time, so the figures omit that work.

## Readahead

The host's disk reads 8 MiB ahead. Without that for packs and bulk files, a cold start of a 755 MiB world read 754 to 759 MiB instead of 1,580 to 1,609, in six alternating runs each.
Its time did not separate from the noise: 2.4 to 3.9 s, against 2.2 to 5.1 s. Logs keep their readahead, since neighboring deltas are read soon.

## Limits

- `diff` reads a shard whole if no deltas lead from the first snapshot to the second, as after a new base. Only a digest for each object would avoid that.
- An object that is migrating at the cut is found by asking every shard.
- A query's cost grows with the shard's deltas in the log, which are bounded by time and not by the world's size.

## Fetching

Servers, repair and `snapshot export|verify|diff` read through `archive::Fetch`. The store sends the
smallest path in chunks of about 1 MiB. The client changes to another store if one refuses, sends a bad block, or is silent for 0.8 s.

| Selection | The store sends | Used by |
|---|---|---|
| All | Every block of the path | Repair, backups, `verify`, a full `export`, eager loads |
| Hot | The path without its cold blocks. Deltas in the log come whole. | Lazy loads, `export --no-payload`, `diff` |
| Rows | The rows of listed objects, or of all from one id on, with every delta applied. It reads only their pages. | Cold rows, `object show`, `history`, `ledger` |
