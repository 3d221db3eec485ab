# The reference game's world and simulation

## A layout that nobody has to ask for

The benchmark and every zone pick targets among up to 120 million objects. Listing them would cost a
gigabyte in each process. Instead a server's objects are numbered kind by kind and dealt in turn to its
shards, so five integers for each server give every id, kind and population. Popularity is a Zipf rank
times a stride near the golden ratio of the population, modulo its size, which scatters the popular objects
and can be inverted to protect them from despawns. A draw takes 105 ns, mostly in `pow`.

## Rates

Each zone carries a fractional remainder for each rate, in a row of its own object. Rates for each server
would have to be handed over when shards move; rates for each zone need nothing. Remainders start at
multiples of the golden ratio, because at 160 migrations a minute over 128 zones, equal remainders would
fire all at once every 48 s, and Poisson draws would miss 98% by chance.

Three simpler designs fail:

- With independent random destinations and an equal rate of departures, each zone's population is a random
  walk, and in a long run small zones empty and stop sending. Now every zone adds the same offset for its
  k-th migration, so arrivals equal departures. This was foreseen, not observed.
- A transfer whose target was local was drawn again, hot set included. With `message_fraction = 1`, all
  2,400 transfers of a test went to the hot shop, so those of its own server did not cross servers.
  The second draw now leaves out the hot set.
- Despawning uniformly would remove every target of `small.toml` in 6 minutes. Despawns take spawns first.

## The cost of a transfer

Thread CPU time in a `TestWorld`, which also allocates a vector for each message. Three runs each, on an AMD
EPYC machine with a load average near 70, before any work on the engine's message path. Nanoseconds to pick
a source, send and apply, without the draw:

| Objects in the process | Credit | Request with a handler at the target |
|---|---|---|
| 24,000 | 1,112; 817; 1,069 | 1,103; 1,136; 1,209 |
| 240,000 | 1,649; 1,508; 1,822 | 1,751; 1,716; 2,044 |

The simulation uses credits. I expected them to be much cheaper, since no handler runs at the target, but
they save about a tenth, and neither is under the goal of 1 µs. The cost grows with the number of objects,
and half of the profile is in picking the source, finding the target and the journal, which points to cache
misses and not to game code. A credit to a despawned object ends as unclaimed, where a request would return.

## Payloads

Rows have 4,032 bytes and not 16 KiB, because a write copies and diffs one row, and 4,096 plus a header
would fall into a larger allocator size class; no other size was measured. Subtracting 10 bytes for LZ4's
overhead from each block's random bytes gave a ratio of 8.56 for a requested 8; with 7 bytes, ratios from
1 to 8 are within 5%. World creation ran at 2.7 and 3.9 GB/s on one thread with 17 KB objects, and at
0.3 GB/s in the first run, which had to fault in its memory.

## Items, payloads and skills

An object's item count is uniform from half the mean to one and a half times it. Its payload stands for a real
game's other data: log-normal in size, different for each object, and stored in rows of 4,032 bytes. Each block
of 504 bytes is random bytes followed by zeros, in the proportion that gives LZ4 the workload's ratio.

With `components_per_character`, a character also has that many small rows, its skills. `loot`, and a payment that it receives,
add 1 to a random skill and to the total in row 0.

## The background simulation, key by key

| Key | What a zone does |
|---|---|
| `simulation_messages_per_s` | Credits 1 gold from a uniformly chosen local object to one on another server. Neither is a character. The target follows `hotspot`, `neighbor_fraction` and `zipf_exponent`, and is drawn again if it is local. |
| `payload_writes_per_s` | Overwrites `payload_write_bytes` at a random offset of a uniformly chosen local object, or all of a smaller payload. Writes to the hot set are messages. |
| `tick_cpu_ms` | Computes until the tick thread has used that much CPU time for each `cluster.shards_per_server` zones, [in slices or in one piece](../../docs/benchmark.md#game-logic). |
| `migrations_per_min` | Migrates an object to another server. A zone with no online player sends another object, so a sparse world falls short of `online_migration_fraction`. |
| `moving_objects` | Starts or stops randomly chosen objects other than characters, in proportion to its objects. Their tick handler walks 1.5 units a second, across borders too. `world.positioned_fraction` must put enough on the map. |
| `spawns_per_s` | Creates a shop, chest or bank account with 100,000 gold. No action or transfer targets it. |
| `despawns_per_s` | Destroys the zone's oldest spawn, with its assets. Without one, it takes an object of world creation that is in no hot set and not in the most popular tenth; actions on that object then fail with `not_found`. |

With `[dungeons]`, each zone also opens its share of `opened_per_s`, for `party_size` of its online characters that are in none, and closes each after `lifetime_s`.

A payload write, a migration or a despawn whose object is [nonresident](../../docs/loading.md) becomes a message, which waits for it.
`burst` multiplies transfers and payload writes. Neighbors and the hot set are those of the initial placement;
`inbound_fraction` and `outbound_fraction` follow the servers' current zones. Work that an overloaded server
refuses is dropped, and one zone does at most 20,000 operations of a type in a tick.
