# The customer's whole world on separate machines

## Questions

On one machine of 32 cores, `customer-slice` has a main number of 33 ms, with the load for each server that the customer has. That leaves
three questions which it cannot answer, because its hosts share one kernel, one disk and a loopback network.

1. Do lazy loading, aligned ticks and the benchmark's control work between hosts at all? None has left loopback.
   Six hosts are the fewest that use routers by default, and four more carry their 1,920 players.
2. Is `customer.toml` valid at 250 ms, and if not, what does a round wait for? A round waits for the slowest host, and a tenth of the
   cluster has predicted 50 ms where the whole had 190 ([real-machines.md](real-machines.md)). So only all 250 servers answer it: 125 hosts of 4 cores, as in the last
   measurement, and 80 load hosts. The same cluster gives the resume after a silent loss, the time at two replicas and the cold restart.
3. Does saving survive a machine and then a zone on half-full disks (`customer-zones.toml`, 63 hosts of 8 cores)? That stopped the last release for good,
   and the fix has run only in the simulator and with a twenty-fifth of the data.

No host was selected or replaced, and each run happened once. The clusters took 477 core-hours: 10, 352 and 115.

## Six hosts (`2becd8e6`)

Twelve full-size servers, a silent loss and a full snapshot: valid, with medians of 40 to 82 ms and windows of 124 to 264 ms. The world ran again 2.41 s after the loss.
So the features work between hosts. The full snapshot took about 270 s although the players had left after 25 s, which showed the [bulk budget](bulk-budget.md) at its floor.

## 125 hosts (`5153c45f`)

The main number was 1,605 ms, twice the 822 of the last measurement, which had other hosts. [Another entry](earlier-figures.md#the-customers-world-at-5153c45f) has the figures.

| A round at the median server, ms | Cut | Seal | Write | Commit |
|---|---|---|---|---|
| Before the full snapshot | 17–22 | **82–127** | 12–72 | 6–17 |

The seal waits for every server's marker. A tenth of the hosts lost over 0.65 of their 4 cores to the hypervisor, and the worst 2.5. Which ones changed within
a minute, so probation emptied one machine after another, and each handoff stops the cuts for a round.

| Guess | Evidence | Result |
|---|---|---|
| Lost packets: each host retransmitted 20 segments a second | Nearly all were loss probes that the peer already had. | Wrong |
| The hypervisor swaps out cold pages, which would explain handlers with several times their CPU time and no page fault | On 123 hosts, a first read of 2,000 random pages of a server took 8 ms at the median and 24 at most, and a second about 5. That was one sample of each host. | Not supported; the cause is unknown |
| Late tick threads keep the real-time class, and starve the kernel threads that carry packets | Reproduced on one machine. The trials below are inconclusive. | The boost now pauses |
| Hosts that probation has emptied are the only forwarders of some pairs | Reproduced in a router test. | Such pairs now take three hops |
| Refills return shards to hosts that are still slow | 8 of 29 probations were relapses. | Such a server stays empty for five minutes |

Trials on the same hosts had the full rates, a million objects of 2 kB and 20 s each. The means include the seconds before the load.

| Trial | Cut | Seal | Write | Commit | TCP segments/s from the median host | Cores stolen from the worst two hosts |
|---|---|---|---|---|---|---|
| `5153c45f` | 20 | 71 | 11 | 16 | 31,500 | 1.7, 1.6 |
| That, without the boost | 19 | 48 | 10 | 16 | 33,000 | 2.3, 1.8 |
| That, with the boost and a cut every 70 ms | 18 | 55 | 20 | 35 | 29,000 | 1.8, 1.6 |
| `2becd8e6` | 18 | 52 | 11 | 17 | 32,200 | 1.9, 1.6 |
| `f1e8a45c`, whose boost pauses | 19 | 66 | 12 | 9 | 32,200 | 2.3, 1.9 |

**No trial shows a gain of the newer code,** and a regression since `2becd8e6` is not excluded: the slow hosts differed in each. The last trial had windows of 511 and 330 ms, so
even a small world misses the target on these hosts. Fewer cuts hardly reduce the packets, most of which are the players' and the routers'.

## 63 hosts in three zones (`1e35a0ef`)

Saving survived, with one rollback, and no disk had less than 9.4 GB free afterwards. These hosts were far worse: the median one lost 1.2 of 8 cores, and a tenth over 4.
Steady windows had 0.7 to 1.5 s. Seven groups lacked a replica from the world's creation on, and `status` said that the loss of a zone would stop saving.
All 16.8 million actions became durable. The world resumed 4.2 s after the zone's loss, later windows had 1,633 to 9,388 ms, the slowest server ran 16.7 ticks/s, and the longest gap was 609 ms.
I guessed that those seven caused the 26.6 s without `durable`, but they were [five other groups](replica-layout.md#copies-that-replace-no-lost-store), and only in part.

## Mistakes of the method

- I queued the next steps behind a wait with a timeout, and so killed the 125 hosts while their full snapshot was unfinished. Its duration is only known to exceed 570 s.
- Controls ran on a quarter of the hosts or more, at 0.4 cores each, but my script lost their files in both large runs. They attribute nothing.
- The first four trials gave the merge 20 s, and it needs 34. They have no latencies.
- The first cold restart started 54 hosts 10 s before the others, and was repeated.

## What should come next

A round crosses each owner twice and waits for the slowest of all, so its tail is that of the worst host at each moment. Evacuation takes seconds, and slow hosts
change about as fast. On such hosts only a design in which a late server delays just the actions that depend on it could reach 250 ms. None is built.

## Is this release slower than the last one on such hosts?

The main number was 822 ms before this work and 1,605 ms after it, on different hosts. One machine shows no such difference, and has neither a tunnel nor steal time.
Only alternating both builds on the same hosts can answer it, and the same runs can say whether probation, the boost or the linger is the cause.
About one host in thirty is very slow at a time, and a round passes two of them in turn, so 64 hosts are the fewest that show the effect: half of the customer's
servers and rates, with small objects, and 31 load hosts.

**It is faster, with more tick gaps.** [Another entry](earlier-figures.md#64-hosts-against-the-sixth-release) has the three pairs. A fourth run of the old build has no report,
because its merge outlasted my timeout. The variants of `732a84c0` ran between them, for 40 s each:

| Variant | Main number, ms | Median, ms | Median to the result, ms | Gaps above 100 ms | Cores and TCP segments/s of the median host |
|---|---|---|---|---|---|
| Defaults | 727 / 577 / 720 | 262 / 246 / 201 | 35 / 36 / 32 | 191 / 187 / 117 | 2.45; 37,000 |
| No probation (`manager.balance = false`) | 471 / 633 / 1,256 | 230 / 265 / 328 | 32 / 32 / 33 | 215 / 307 / 452 | 2.33; 35,000 |
| No boost | 1,098 | 220 | 35 | 397 | 2.39; 36,000 |
| A linger of 12 ms for 3.4 | 539 | 257 | 47 | 168 | 2.19; 29,000 |
| That, without probation | 580 | 265 | 46 | 283 | 2.11; 26,000 |

- After the first run I took probation for the cause: without it the trace's `write` fell from 37 to 10 ms. The repeats refuted that. Moved shards give a group
  several owners, and a group's report waits for all of them, so the trace probably only books another server's seal as a write.
- Probation and the boost each reduce the gaps, so both stay on. The boost's breaks may be why the old build has fewer; that was not tested alone.
- The longer linger saves a quarter of a core, and adds 12 ms to each result. Its two runs show no clear gain for `durable`, so the default stays.
- On the three hosts that lost 1.8 to 2.1 cores, 0.2 to 0.4 were idle, and the router waited 0.3 to 1.2 ms for a core at each wake-up. A higher priority for it could
  save about 3 ms of their 30 to 36 ms of lateness, and was not built. Of a host's 19,000 segments a second outside the tunnel, 10,500 are its clients', and 8,000 the routers'.

## Do the full snapshot and the zone's repair now finish in time?

Both were held back by the bulk budget, which falls to its floor only where links and hosts jitter, and their fixes have run only in the simulator and on loopback.
A server's data and rates decide both, not the number of servers, so the same 64 hosts answer it: in three zones, with full-size objects, in one run.

The full snapshot took about 277 s; I derived that from its id, between two readings of `status`. After the zone's loss `durable` returned in 5.2 s, with no unexplained pause,
although five groups of the first machine were still being repaired. That repair missed its 60 s. The two questions took 207 core-hours.
