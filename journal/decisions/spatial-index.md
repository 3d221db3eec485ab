# The spatial index, walkers and the cost of a transfer

## The problem

Each round of views copied, hashed and sorted every positioned object of a zone, and sent all those near a border again.
A motionless object cost about 1 µs in each tick, so a server with 120,000 of them ticked at 6.7 Hz. Handlers read
those copies even inside their own zone, and a spell chose a target that had left in 57 of 60 trials.

## The index

It is derived from position rows in `Indexes::update`, like the timers. Failed handlers never reach that function, and
loading and undo pass through it, so none of those cases has code of its own.

| Option | Why not, or why |
|---|---|
| Sorted strips, as before | A move shifts the elements of its strip. |
| A hash map of cells | Not built. A search of radius 30 in a nearly empty zone would make 256 lookups. |
| A quadtree | Not built. A move or a search follows several dependent pointers. |
| **32 by 32 buckets of 4 units, repeated over the map, with a bit mask for each row** | A move is one store, and a search skips empty buckets. Map edges and hosted cells need no special case. |

It costs 24 KiB for each grid in use, and a shard has two. A crowd inside one bucket is searched linearly.

## Replicas

[views.md](views.md) chose whole sets because differences need a resynchronization protocol. It turned out small: an update
names its base version, and a receiver with another version requests the full set. The sender keeps no set for each
neighbor, because the old position in its log of changes says who has a copy. A lost packet costs one full set; resending
differences was not built.

- The first version let empty sets expire, so the next difference did not apply. The existing test of walkers in split zones found the gap.
- After a rollback every full set is due: about 220,000 copies on a server of `living-slice`. With a limit of 4,096 for each zone and round,
  one tick gap was 113 ms and the run was invalid. The limit is now 1,024, and the copying is prefetched. Views of such a world start about six rounds after a rollback.

## Rooflines

A miss is taken as 100 ns. These are counts from the data structures, not measurements.

| Operation | Dependent misses with `IndexMap` | With `IdMap` | If all overlapped |
|---|---|---|---|
| A walker's step | 3 to the object, about 3 in its rows, 3 to its grid entry, 2 to its bucket: 1.1 µs | 9 | About 0.1 µs |
| Its replicas, 0.9 moves for each step | 5 each: 0.45 µs | 4 each | About 0.04 µs |
| A transfer | 1.4 picks of 2, and 4 at the target: 0.7 µs | 6 | About 0.07 µs |

The first profile agreed: updating the grid alone took 400 ns for each step, on a busy machine. `IndexMap` exposes no address to
prefetch, so tables and grids now use `IdMap`, and loops prefetch each link of the chain four iterations before the next.

**Wrong guess: a prefetch is free.** In these virtual machines the samples moved to the prefetch of the rows, at 30 to 45 ns each,
probably for its page walk. **Wrong guess: the row write was missing the cache.** Two thirds of its samples were on reloads of a 24-byte value that had
just been stored in pieces. Short rows of unchanged length are now overwritten in place, through the same journal.

## Measurements

All are `--profile quick` builds on an otherwise idle virtual machine with 32 AMD EPYC cores. Changes were timed in two groups, not one by one.

Thousands of transfers a second for each core of all roles: `peer-slice` at 3.5 M/s for 7 s without its event, in alternating runs.
The rows come from different machines and intervals, so compare only within a row.

| Changes | `snapshot.interval_ms` | Before | After |
|---|---|---|---|
| `IdMap`, prefetching, credits without staging or a clock reading of their own (`d5ea146`) | 15 | 388 (missed its rate) / 425 / 441 | 527 / 537 / 554 |
| Writes in place, one comparison for row keys, a flatter Zipf search (`dda2375`, with the unrelated commits between) | 70 | 656 / 662 / 661 | 679 / 716 / 693 |

The target of 1,000 is missed. After the first group the profile was flat: no function had more than 8%, and gateways, managers and stores took a fifth of the cores.

`cargo bench -p worldcut-core --bench space` at `dda2375`, one run. It has the journal and the replicas, but no scheduler, network or snapshot encoding.

| For each object and tick | 10,000 objects | 100,000 | Target |
|---|---|---|---|
| A tick handler takes a step | 339 ns; 392 among 110,000 motionless objects | 347 ns | 200 |
| A system calls `set_positions` | 196 ns | 215 ns | 200 |
| A tick handler searches 5 units around it and takes a step | 591 ns | 1,164 ns | 1,000 |

A tick of 16 zones took 24 µs with 120,000 motionless objects, and 20 µs with none.

One full run of `living-slice` at `dda2375` was valid: a main number of 49 ms, a resume after 259 ms, and a longest tick gap of 93 ms, which leaves little margin.
Each server took 0.86 cores, so 0.46 beside the game's 0.4, against a target of 0.3. In the profile of `d5ea146` a walker's step took about 1 µs on a real server,
with its component, the scheduler and cold caches. A position was still a row, and each epoch journaled and encoded it as one.
[columns.md](columns.md) continues from here.
