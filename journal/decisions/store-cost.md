# The CPU time of stores, and what is left of the others'

## Problem

The stores' share of a durable payment at 50,000/s had risen from 4 µs at `7758c1f5` to 9, for no known reason. The engine took twice its target on `customer-slice`.

Profiles are `perf record -e cpu-clock --call-graph dwarf` for 5 s, with thin LTO, on a 32-core machine with a load average of 140 to 370. Such a host batches more than a quiet one, so
they understate wake-ups. `customer-slice` had 300,000 objects of 2 kB and no crash. The payments' generator was starved, and reached only a part of its rate.

| Percent of all roles' samples, without the game's 20 ms | `customer-slice` | An eighth of `local-250` | Payments |
|---|---|---|---|
| Servers | 52 | 56 | 42 |
| Gateways and routers | 20 | 27 | 23 |
| Stores: the node's thread; the log's writes | 11; 6 | 8; 2 | 8; 7 |
| Stores: the transfer log's job; compaction and scrubbing | 1; 1 | 2; 0 | 8; 4 |
| Managers | 8 | 5 | 6 |

**The transfer log is over half of the rise.** A payment has two records, and three stores each decoded both twice with serde: to find their ends, and to index them. That was half of the job.

## Roofline

| `customer-slice` at its interval of 15 ms | Cores |
|---|---|
| 22,400 writes to clients at 10 µs, and 3,200 reads at 7 ([gateway-cost.md](gateway-cost.md#roofline)) | 0.25 |
| About 14,000 wake-ups a second at 32 to 50 µs, by earlier counts and those of the busy host | 0.45 to 0.7 |
| 330 synced frames a second at 273 µs ([prewritten-logs.md](prewritten-logs.md)) | 0.09 |
| 84,000 messages at 1 µs, and 3,200 actions at 16 | 0.14 |
| **Before any view, layer or Raft entry** | **0.9 to 1.2** |

So 1.3 cores need fewer wake-ups, and every longer period that was tried costs latency. A payment's one read and one write take 18 µs of its target of 28, and its server takes 17.

## Each change

A change's gain alone is in samples, beside those of code that did not change. Each figure is one profile.

| Change | Workload | Before | After | Reference: before; after | Share of all roles that it saves |
|---|---|---|---|---|---|
| A decoder for only the indexed fields of a record | An eighth of `local-250` | 93 | 95 | The pages' compression: 32; 65 | 0.5% |
| A shard keeps its neighbors' regions while no zone near it is split | `customer-slice` | 112 | 6 | The rest of the views: 216; 253 | 1.5% |
| Reads of Unix sockets do not zero their buffer | An eighth of `local-250` | 75 | 3 | The system call: 56; 83 | 0.7% |
| Nor do reads of files | `customer-slice` | 18 | Not measured | | At most 0.3% |
| The blocks of a write share one allocation | An eighth of `local-250` | 77 | 66 | `handle_write`: 158; 229 | 0.3% |
| A node reads its certificate for a report, and not in each poll | An eighth of `local-250` | 30 | 0 | Servers: 5,720; 7,500 | 0.3% |

Together, on a quiet 32-core machine, in three alternating runs of 14 or 16 s:

| | Before | After |
|---|---|---|
| Payments at 50,000/s: the stores' µs for each | 9.6 / 9.1 / 8.7 | 7.1 / 6.4 / 6.9 |
| All roles' | 54.5 / 54.6 / 51.1 | 51.9 / 46.2 / 49.7 |
| Main number, ms | 46.7 / 45.7 / 45.8 | 45.7 / 45.4 / 45.2 |
| `customer-slice` with small objects: the engine's cores | 2.24 / 2.16 / 2.14 | 2.21 / 2.25 / 2.22 |
| Main number, ms | 33.1 / 33.0 / 32.7 | 32.8 / 32.7 / 33.0 |

**Only the stores' gain with payments exceeds the noise.** I had expected 3% on `customer-slice`, which these runs do not show. Every target is still missed.

## Not built

| Option | Most that it could gain | Why not |
|---|---|---|
| An interval of 20 ms | About 0.17 cores, interpolated from [25 ms](gateway-cost.md#each-change) | It adds 5 ms to the main number, and still misses the target. |
| A pool that gives a sync to the thread that was idle last. Tokio's rotates, and its woken thread often waits for the pool's lock. | 1% | It would need its own limit and expiry of threads. |
| Carrying a record's keys from its extraction to its page | The second decode: 0.3% | Batches that a peer repairs have no keys, so both paths would remain. |
| The benchmark decodes its schedule once in a tick, and not in each slice | 2% of `customer-slice` | It is the game's time, although the figure counts it as the engine's. |
| A new timer for each deadline in the driver. After `Sleep::reset` to a later time, tokio still wakes at the earlier one. | A fifth of a manager's wake-ups did nothing in one trace; the timer wheel causes some of those | It was not timed. |
