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

## The servers' memory

The servers reached about 670 MiB after 6 crashes and after 88. I repeated the soak at `8876dff` with an allocator that
counts live bytes and samples their call stacks, on a heavily loaded host.

| Minute | 3 | 8 | 14 | 19 | 24 | 28 |
|---|---|---|---|---|---|---|
| Eight servers, anonymous resident MiB | 604 | 606 | 635 | 644 | 670 | 710 |
| Their live heap, MiB | 151 | 155 | 159 | 158 | 159 | 162 |

So it is the allocator, in steps at the crashes. Directory entries account for 2 MiB of the live heap's growth, and an
object has at most one. Tombstones are messages and leave no row; sessions did not show.

- **Wrong guess: huge pages.** mimalloc returns memory in units of 2 MiB so as not to split them. With
  `MIMALLOC_ALLOW_THP=1` it returns 64 KiB units, and after 40 crashes the four servers that were never killed had 330 MiB
  against 341. (The stores had 315 against 420, and restarted servers less too, at the price of most of their huge pages.)
- **Wrong guess: holes left by shards that moved.** mimalloc's pages for small blocks, which hold the rows, barely grew.

Its statistics gave the answer, in a run that killed one of four servers every 8 s. The figures are MiB in the other four.

| Crashes | 0 | 14 | 29 | 44 | 66 | 89 | 112 |
|---|---|---|---|---|---|---|---|
| Committed | 276 | 314 | 348 | 379 | 385 | 387 | 382 |
| Pages for blocks up to 10 KiB | 123 | 130 | 136 | 136 | 131 | 138 | 131 |
| Pages for blocks of 12 to 80 KiB | 54 | 90 | 106 | 113 | 114 | 118 | 114 |
| Larger blocks | 13 | 8 | 21 | 21 | 19 | 22 | 24 |

A block of 12 to 80 KiB lives in a page of 512 KiB, and a thread keeps a page for each of the twelve size classes that it has
used. Most classes ended with five or six pages in a server, which has five long-lived threads that handle messages. A
restore brings buffers of sizes that those threads have not seen, so the count rises with the first crashes, and then stops.
The rest of the rise is free space inside huge pages.

The whole rise is about 27 MiB a server, and it ends by 44 crashes. That is 1% of a 2 GB server, so nothing was changed.
Fewer I/O threads would lower it, and slow the loads that they decrypt.

## Resume time

Six crashes had resumed in 90, 91, 128, 95, 127 and 150 ms. On a shared host the time says little (80 ms to 2.3 s over 88
crashes, following the host's load), so I read what a restore would load from a store's disk every 25 s, in the last 21
minutes of that run.

| For one shard: least, mean, most | First half | Second half |
|---|---|---|
| Layers | 40, 228, 451 | 38, 224, 520 |
| Changes | 13,335, 18,953, 24,607 | 16,597, 19,627, 26,335 |

It is the sum of two sawtooth curves: 36 to 514 unmerged deltas, by the age of the log, and merged deltas of up to the size
of the base. The work thus varies twofold with the moment of the crash, which covers the range of those six. Chains do not
grow with retained snapshots: a path had one to seven merged layers throughout. The base itself grew by 6% in rows, probably
directory entries, as 6,000 migrations a minute take objects away from their homes.

## The soak at `5cd8eaa`

It had only two cores, because the other final checks ran at the same time, and it was invalid for 234 tick gaps. With more
than four nodes for each core the servers get a lower priority and no real-time boost. The gaps came throughout the run,
and nearly stopped (2 in the last four minutes) when the host's load fell.

Archive writes were 3.5 times the changed bytes, as they were at `8876dff`. The probable cause is that this world's deltas
are small, so that tails and keys weigh more, and that it retains a snapshot every 30 s.

## The soak at `c344201`

With six cores of its own it was valid, with gaps of at most 72 ms, and resumed in 80 to 132 ms instead of about 400. So the cores were the cause.
Archive writes fell to 2.87 times the changed bytes; [archive.md](archive.md) has those changes.

At `c344201` this 30-minute run with six crashes was valid: all 1,511,668 actions became durable, with one rollback for each
crash and no tick gap above 72 ms. It had six cores of a 32-core AMD EPYC virtual machine, and shared the disk with the fault tests.
The median window had a p99 of 80 ms to `durable`. One had 873 ms, for an unknown reason, and no other had over 150 ms.

Memory is anonymous resident memory, read from `/proc`. The world ended with 82 MB of rows.

| Minute | 3 | 8 | 13 | 18 | 23 | 28 | 30 |
|---|---|---|---|---|---|---|---|
| Eight servers, MiB | 546 | 561 | 567 | 608 | 621 | 622 | 629 |
| Four stores, MiB | 333 | 383 | 407 | 427 | 435 | 440 | 440 |
| Gateways and managers, MiB | 124 | 126 | 126 | 126 | 130 | 130 | 130 |
| The stores' disks, MB | 325 | 757 | 1,140 | 1,545 | 1,580 | 1,522 | 1,571 |
| Resume after the crash a minute earlier, ms | 101 | 113 | 87 | 105 | 80 | 132 | |

Disk use grows with retained snapshots until it reaches the budget of 1,600 MB. It peaked at 1,701 MB in minute 20, and stayed between
1,497 and 1,604 from minute 22 on. The managers' logs stay under 1 MB, and resume time has no trend.

Memory rose by 2 to 3% in the last ten minutes, so it is nearly level, and not quite. The cause is the allocator's pages for each thread, which
restores add to, and not live data. In a run with over 110 crashes the rise ended by the 44th, at 27 MiB a server.

## The command and its limits

### Soak

```sh
worldcut bench workloads/soak.toml --set retention.period_s=30 --set retention.max_store_bytes=400000000
```

This 30-minute run with six crashes last ran before the present scheduler and routers. All 1.5 million actions
became durable, disk use stayed near its budget, and memory rose by 2 to 3% in the last ten minutes ([journal](soak.md#the-soak-at-c344201)).
