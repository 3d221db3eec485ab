# Spaces

## Problem

Instances were emulated with a view policy on shared coordinates. Every search then found the objects of all of them, and 50 saturated a server. The target was 2,000 instances of
5 players and 40 monsters on 32 cores, with 100 opened and closed each second, and no cost for a million empty ones.

The first version met it, with 8.7 to 8.9 cores and 48 to 49 ms to `durable` (`docs/spaces.md`), so nothing was tuned.

## Positions

| Option | Verdict |
|---|---|
| Keep members in the position column, and filter by space | Not built. Searches, mirrors, cells, splits and views would each need the filter, and one omission leaks across spaces. |
| **A separate row, and no position column** | Chosen. The main map's code never sees a member. A step costs a row write and not a word. |

A grid takes over 32 KiB, so a space gets one only at 128 members, and a smaller one is scanned. An empty space has no index entry and does not tick: a tick of 16 zones took 2.9 µs with a million of them, and 2.3 µs with none
(`cargo bench -p worldcut-core --bench collections --profile dev`).

The space and the height reach clients as two engine components in the existing view format, so no SDK changed.

## Membership

The first design gave each admission an id, which the member returned when it left. Two admissions of one object can overtake each other, and then either the record outlives the membership or the
reverse. A count commutes: each admission adds one, and ends in exactly one failure or release. The notice of a closing can overtake an admission too, so the admission's
continuation repeats it. A random test fails without that.

## Placement

At first a new space took a random shard without pressure or a split. It now [prefers a lightly loaded server](continents.md#placement), and the balancer corrects the rest by moving shards.

## Measurements

`worldcut bench workloads/dungeons.toml` keeps 2,000 spaces open, each with 5 connected players and 40 monsters that search and move in every tick, and opens and closes 100 each second. These are three runs
of the `quick` profile on a quiet 32-core machine, all valid.

| Measure | Runs |
|---|---|
| p99 to `durable` in the worst 10 s | 49 / 48 / 49 ms |
| The longest tick gap | 53 / 58 / 55 ms |
| Cores of all roles | 8.7 / 8.7 / 8.9 |
| Changed rows | 16 MB/s |

`cargo bench -p worldcut-core --bench collections` runs a `TestWorld` in one thread. These are the medians of three runs on the same machine. An empty space writes no row.

| Measure | Runs |
|---|---|
| A tick of 16 zones without spaces | 1.2 / 1.2 / 1.2 µs |
| The same with a million empty spaces | 1.2 / 1.2 / 2.2 µs |
| Two ticks of a continent of 2,000 by 2,000 units, with a view radius of 40 and 40,000 members that move in each tick, in one cell | 45 / 36 / 44 ms |
| The same in 16 cells, with their mirrors and migrations: the sum of all cells | 83 / 77 / 68 ms |

That is up to 2.6 ms for each cell and tick. A continent has not been measured on a cluster under load.
