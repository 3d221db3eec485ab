# Columns for gold and positions

## The problem

At `0984666` a transfer took 1.5 µs of server time, and the engine 0.44 to 0.49 cores on each server of `living-slice`. Both
profiles were flat. A balance or a position was an encoded row in a sorted list behind a pointer. Each change was searched,
decoded, staged, copied into a 72-byte journal entry, compared, audited, encoded and compressed. A position also had an entry
in a second hash map.

## Rooflines

These are counts from the data structures. A prefetched miss on another page costs about 30 ns in these virtual machines
([spatial-index.md](spatial-index.md)).

| Operation | Random accesses before | After | Floor |
|---|---|---|---|
| A transfer: 1.4 picks and a target | 5.9: the object and its rows for each, and the target's hash link | 3.4 | 0.10 µs |
| A walker's step | 7: link, object, 9 lines of rows, the index's link and entry, bucket, element | 4: object, last rows, bucket, element | 0.12 µs |
| Its mirrors, 0.9 moves for each step | 3.6 | 3.6 | 0.11 µs |

## Options

| Option | Why not, or why |
|---|---|
| The first two rows inline in the object | Not built. It saves one miss, and none of the encoding, journaling or compression. |
| Columns for the game's small components | Not built. They are encoded values of any length and version. A search for one now starts at the end of the rows instead. |
| **One word for gold and one for the position** | They stay words in the table, the staging buffer and the journal, whose entry has 24 bytes. An undo turns entries back into row writes, so there is still one undo path. |

A block of format 2 stores those changes uncompressed, without the row key and usually without the id's home: about 5 bytes for
a balance and 10 for a position in a new world. Readers get ordinary changes, and compaction writes ordinary ones.

## Each change

All builds are `--profile quick`. The machine had 32 AMD EPYC cores, no hardware counters, and a load average of 16 to 430
from other work. A build took 3 to 5 minutes, so the changes were built in three groups. A row is therefore the change's own
symbols in `perf record` before and after, one run each, and inlining blurs it.

| Change | Symbols | Before | After |
|---|---|---|---|
| Word entries, and journals that keep their allocations | The journal, ns for each transfer | 91 | 36 |
| The kind's index in the object | A pick and the decoding of its kind | 107 | 35 |
| Columns in blocks | LZ4 | 37 | 4 |
| One buffer for each destination, instead of chains | The outbox | 27 | 11 |
| An alias table for Zipf draws. This is the reference game's work, not the engine's. | The draws | 62 | 39 |
| Merges drop superseded column changes while they decode | Stores' cores at 1.75 M transfers/s, with logs of 4 s | 0.89 | 0.71 |
| A round of views starts from the last radius, and prefetches its buckets | The search, ms in each second of a `living-slice` server | 22 | 10 |
| Views prefetch their records | Refreshing records | 20 | 10 |
| Cheap tick handlers are timed in batches | The clock, the game's readings included, and shard lookups | 22 | 9 |
| A load report samples buckets. It visited every positioned object. | Measuring cells | 4 | Not among the top 40 |
| Eight distances at once | A search and a step among 100,000, ns | 1,310 to 1,700 | 940 to 1,110 |

Not timed alone: patches that journal only their range, in-flight logs in one allocation, views that read rows only after an
edit in their bucket, and the prefetch of a tick's routes, which should matter only in large clusters.

Servers' cores for each group, with 4 servers at 1.75 M transfers/s side by side: 2.31 at `0984666`, which reached only
1.32 M/s, 1.63 at `08d74f1`, and 1.37 at `fa3423b`. A later run of `3481ca5` had 1.19.

## Failures and wrong guesses

- **The first group hardly helped walkers.** An object had grown to 96 bytes, and the prefetch of its start and its end skipped
  the line between them half of the time. Only a profile by source line showed it.
- **A load lost gold.** A column's `Put` was applied at once and its `Remove` later, with the object's other rows. Seed 45 of
  the simulator found it before the commit, through the audit of a loaded shard.
- **`set_positions` gained least.** Positions are now listed by bucket, so it visits objects in random order.
- **`Zone::get_position` became slower** where few objects have a position, because the small second map had stayed in the
  cache. `list_players` now prefetches the players.

## The fixed cost of a round

It did not fall: 1.4 to 1.6 ms for each server and round, with its share of the stores, on `peer-slice` with 20,000 objects and
200 actions a second. With one shard for each server instead of 16 it is 22 to 32% lower. That bounds the gain of writing nothing
for an unchanged shard; the rest is wake-ups, writes and syncs. It was not built: a store would have to report as durable a layer that it
never received, and at the customer's load nearly every shard changes in every epoch.

## Results

`0984666` against `3481ca5`, which also has the unrelated commits between them, in alternating runs without events. Runs of 6 to 8 s
end before the first compaction. "Invalid" means that a rate was missed.

| Measure | Before | After | Target |
|---|---|---|---|
| Thousands of transfers/s for each core of all roles, `peer-slice` at 3.5 M/s | 579 / 464 / 555, all invalid | 893 / 928 / 966 | 1,000: missed |
| The same at 7 M/s | | 1,313 / 1,267 / 1,154; the last two invalid | Met in the valid run |
| `living-slice`: a server's cores, less the game's 0.4 | 0.491 / 0.471 | 0.305 / 0.319 / 0.302 | 0.3: missed |

Compaction adds about 0.18 µs for each transfer over the three stores (0.71 cores against 0.39 above), so the steady state at 7 M/s
would be near 1,060.

`cargo bench -p worldcut-core --bench space`, both builds at once, at a load average of 50 to 100. It reports wall time, and leaves out
the encoding of snapshots. Three earlier runs at a load above 120 were up to seven times slower for both builds.

| ns for each object and tick | Before | After | Target |
|---|---|---|---|
| A step, 10,000 objects | 448 / 412 / 378 | 214 / 200 / 253 | 200: missed |
| 100,000 | 460 / 420 / 371 | 200 / 263 / 262 | Missed |
| 10,000 among 110,000 motionless | 507 / 534 / 506 | 213 / 297 / 224 | Missed |
| `set_positions`, 100,000 | 290 / 291 / 290 | 213 / 244 / 210 | Missed |
| A search and a step, 10,000 | 866 / 691 / 871 | 507 / 515 / 596 | 1,000: met |
| 100,000 | 1,357 / 1,518 / 1,315 | 1,017 / 1,113 / 940 | Met in one run |

A tick of 16 zones took 30 to 50 µs with 120,000 motionless objects, and 12 to 14 µs with none.

| Other measures | Method | Result |
|---|---|---|
| A player's traffic in a crowd of 64, still | 64 WebSocket clients with binary views, 10 a second; received bytes with WebSocket headers, without TCP's | 46 B/s |
| All walking | Each also sends 10 moves a second | 4.3 KB/s of views, and 1.3 of results and `durable` notices |
| `backup prune` at `fa3423b` | A synthetic day in format 1: 288 manifests, 2,000 shards, empty layers, tmpfs, nothing to delete | 2.4 to 2.8 s, 8 s of CPU time, 104 to 130 MiB |
| `snapshot diff` at `fa3423b` | 480,000 objects, of which 300,498 differ | 2.0 to 3.2 s, 471 MiB |

`snapshot diff` holds twelve shards at a time, and only the largest changes. It was run at this one size.
