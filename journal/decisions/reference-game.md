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
