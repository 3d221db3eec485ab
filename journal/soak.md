# What grows in a long run

## Problem

In the first 30-minute soak, memory and disk use slowed without levelling off, and three tick gaps passed 100 ms. It
had only totals, so the run was repeated at `b46cedc` with anonymous memory by role and disk use by directory.

| Minute | 2 | 4 | 8 | 12 | 16 | 20 | 24 | 30 |
|---|---|---|---|---|---|---|---|---|
| Eight servers, MB | 567 | 587 | 600 | 604 | 629 | 645 | 670 | 678 |
| Four stores, MB | 231 | 379 | 485 | 491 | 550 | 568 | 575 | 622 |
| Stores' disks, MB | 267 | 476 | 772 | 1,149 | 1,499 | 1,808 | 1,957 | 2,146 |

Managers stayed at 67 MB with Raft logs under 1 MB, gateways went from 62 to 68 MB, and the world had 82 MB of rows at
the end. The suspects had been tombstones, sessions, caches and the catalog; none of them showed.

This run was valid, with tick gaps of at most 75 ms, at load averages of up to 800. Unlike the first, it ran in a
scheduler group of high weight, so the earlier gaps were most likely waits for a core.

## Disk

The budget was 400 MB a store, and the stores passed it and kept growing. The manager removed one retained snapshot every
30 s while over budget, and the run retained one every 30 s. With a shorter period the budget had no effect at all. It now removes
one more than the period adds. Removing in proportion to the excess was rejected: a full snapshot or a rebuilt replica
raises disk use for a while, and would cost many restore points at once.

With the fix, the same run peaked at about 1,620 MB in minute 17, and then stayed between 1,480 and 1,570.

## Memory

The stores grew in steps, one at each crash. A crash every 10 s made that quick to see. A counting allocator showed 9 to
13 MB of live heap in a store throughout, against 150 MB resident, so nothing leaked. Four stores after about 14 crashes, one run each:

| Variant | MB | |
|---|---|---|
| As it was | 535 to 634 | Three runs |
| No transparent huge pages | 266, after 12 crashes | Smaller, but it grew just the same |
| mimalloc collects every 50 slow allocations, and retains no full page | 511 | |
| mimalloc reclaims abandoned pages on a free | 582 | |
| mimalloc purges at once | 364 | Still growing; its CPU cost was not measured |
| Allocations above 64 KiB from glibc, or in pages of their own | 591, 660 | A wrong guess: mimalloc's 4 MiB pages for large blocks are off in this version |
| glibc for everything | 200 | It grew too |
| **Idle pool threads exit after 250 ms (200 in this run), not 10 s** | 375 | Chosen. Servers fell from 750 to 629 MB. |

The thread count gave it away: it rose from 16 to 24 a store, and never fell. Serving a restore starts a thread for each
concurrent read. The pool then wakes its idle threads in rotation, so with a write every 70 ms none is ever idle for 10 s,
and each fills a cache of its own in the allocator. The new timeout keeps ten threads, and left CPU use (1.0 cores),
the durable latency (p99 92 ms) and resume times unchanged.

In 15 minutes with 88 crashes, the stores then had 360 MB at minute 4, 420 at minute 8, and 438 and 436 at minutes 12
and 14, and the servers 601, 634, 653 and 667. The median resume time was below 100 ms, with no trend; three crashes
that coincided with a stall of the shared disk took 1.3 to 2.2 s. That run was invalid for eight tick gaps, while a
1,000-server benchmark shared the machine.

The servers' slow rise was not traced. It reaches about 670 MB after 6 crashes and after 88, which suggests the allocator's
high-water mark from holding a lost server's shards, and not a leak at each crash.
