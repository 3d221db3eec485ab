# Resuming after a lost machine

## The problem

Resume time missed every target but one: 2 to 3 s after a killed machine on `local-250` (target 1 s), and 5.0 to
6.6 s after a silent loss of 2 GB on real machines (target 3 s, of which the failure timeout is 2 s).

Unless stated, figures are from a 32-core virtual machine. "Quiet" means that it ran nothing else; otherwise the
run had scheduling priority over builds and tests. `a / b / c` are alternating runs.

## Where the time goes

Temporary log lines traced the kill of one of 32 machines on `local-250`.

| After the kill, ms | Step |
|---|---|
| 70 to 110 | The leader's connections to the 8 servers are refused |
| 154 to 185 | The generation is proposed and committed |
| 250 | 242 survivors have undone their journals |
| 297 | 64 shards are loaded, with about 60 new TLS connections |
| 412 | 90% of 40,000 sessions are attached |
| 810, 1,710, 2,980 | 10%, 50% and 99% of the players have a new result |

I had suspected handshakes and the loads. The engine is running again after 0.4 s, and the rest is a backlog on a
machine with no idle core. Each player gets a `sync` and its unacknowledged results again, and sends its lost actions
and a probe: about 1.5 s of ordinary client traffic, which drains at the speed of the spare processors. Three things
made it worse.

- **Compaction.** A new generation makes every closed log old enough to merge, so all stores compacted at once, on
  2.5 cores. They now start nothing for 2 s, and one step a second while a server loads from them.
- **Two rollbacks for one machine.** A process closes its sockets after it has freed its memory, so refusals came
  up to 70 ms apart, and the leader waited 15. Waiting for every server of the machine would add up to 100 ms to each
  single crash, so it waits longer only once two of the machine's processes have exited.
- **The load generator.** In one trace a gateway had 27% of the players and needed 35 s to catch up. During the login
  most gateways had been silent for a second, and each worker had moved its players to the few others. Workers now wait
  5 s when most are silent. That is a gain of the measurement, not of the engine.

| `local-250`, 28 s with the kill at 21 s, quiet | Resume, ms |
|---|---|
| The first release | 3,005 / 1,720 |
| With these three changes, and other work on the cost of a message | 1,491 / 1,025 |

They were not timed apart. What remains shrinks only with the CPU time of an action. On 32 real machines the same
backlog, 200,000 actions after a silent loss, took 1.0 to 1.2 s, with saturated load generators.

## Loading during the failure timeout

No snapshot completes without the silent server, so the base of the rollback is known at once, and a layer is true
whatever is committed later. The leader therefore chooses the new owners after 400 ms of silence and advises them to load
(`manager/failover.rs`). Nothing goes through Raft. The rollback keeps that choice, and a server keeps any loader whose
snapshot is the base. This replaced faulting in memory during the timeout ([archive.md](archive.md)).

| Silent loss of a machine on `slice`, 4 GB, quiet, one run each | Resume |
|---|---|
| Faulting in memory | 2,987 ms |
| Preloading; the last shard was ready 0.9 s before the rollback | 2,216 ms |

Two mistakes showed only under load.

- **False suspicions can feed overload.** On a starved host servers were silent for half a second again and again, and the
  stores spent 60% of their time serving fetches, probably these: that run's logs were not kept. After a false suspicion there is now none for five timeouts.
- **Local replicas concentrated the work.** Each server took one shard, and those beside a replica came first. With
  four servers on each 2-core machine, the few machines with a replica read and loaded everything, and their ticks had gaps
  of up to 717 ms. Shards now go to as many machines as possible, and a store reads for a preload at the background priority.

## Few replica groups, or many

With one group for each machine's shards, two stores supply a lost machine. "Many groups" can mean two things.

| Option | Verdict |
|---|---|
| More copysets, each with the local store | Not built. Any two slow disks would be several times as likely to delay a snapshot. |
| Bases on many stores, and deltas in one group | Not built. A store counts only if it holds a whole chain, and compaction needs the base beside its deltas. |
| **The same copysets, and each machine's shards divided among four of them** | Chosen. Every snapshot waits for every group anyway, so no pair of disks becomes more dangerous. |

Two of the four contain the machine's own store, and no other store is in two. A machine with four or more servers
deals whole servers to the groups where it can, so they make no more writes.

The test has 16 machines with one server of 260 MB each, and the Zipf traffic of `slice`. `tc` limits each store to
12.5 MB/s, in a network namespace: an eighth of 2 GB at 100 MB/s. The costs are from 40 s without a fault or a limit,
with a fifth of the objects and both clusters running at once.

| | The first release | Preloading, 1 group | Preloading, 4 groups |
|---|---|---|---|
| Resume after a silent loss, ms | 7,698 / 8,117 / 8,126 | 6,012 / 6,106 / 5,963 | 2,150 / 2,172 / 2,246 |
| Cores of the stores | | 0.24 / 0.25 / 0.22 | 0.31 / 0.33 / 0.29 |
| Cores of the servers | | 1.10 / 1.14 / 1.10 | 1.16 / 1.18 / 1.17 |
| Main number, ms | | 91 / 92 / 84 | 91 / 97 / 87 |

Four groups cost 0.008 cores for each server, and a quarter more network traffic for the archive, since half of the
shards have no local replica. With 250 servers on 32 real machines the main number was 388 ms with one group and 374 ms
with four (one run each). `store.groups_per_machine=1` keeps the other side, for worlds whose servers are small.

On 25 real machines of 2 cores with 2 GB servers, 13 of 16 shards were loaded before the rollback, and the last 1.2 s
after it. Resume took 3.6 s, against 5.5 s in the rehearsal of the first release (one run each). One thread loads a
shard, on what the ticks leave of the host, so the slowest host and the shard's size are the limit now.

## Eager load, or cold rows on demand

Most of a load is the first touch of fresh memory. A handler reads rows synchronously and a tick may pick any object,
so a row cannot wait on the network, and a server has no disk to map. What can be deferred is decompression: `d0ea229`,
which `dd616db` removes, keeps each block of a base as it arrived, indexes
its rows, and decompresses it on the first read. That halves the memory that a load touches, at best.

| A crash on `slice` with 1 GB servers, 10 s after creation | Eager | On demand |
|---|---|---|
| Resume, ms | 428 / 352 / 288 | 417 / 548 / 432 |
| Longest tick gap, ms | 64 / 61 / 53 | 85 / 61 / 54 |
| Peak memory, GB | 10.55 / 10.55 / 10.54 | 10.72 / 10.68 / 10.70 |

The two builds also differ by a few unrelated commits. On demand gains nothing. The index needs one decompression anyway, and a server's 400 patches a second fall on 1,000 blocks, so
the deltas of a few seconds already open most of them. The rest open on the tick thread. Rows compressed one by one, with
an index of their own, would avoid both, but need another archive format, and preloading already hides the load where it
is longest. The next commit, "Load every row eagerly again", removes it.

## Smaller changes to a load

- **Bulk removal was quadratic.** Loading the removal of 16,000 of an object's 32,000 rows took 271 ms, and takes 3.4 ms
  as one sorted write (development build, one run).
- A loader took one chunk for each round trip through the tick thread, and now takes all that have arrived. Not timed alone.

## Shards of 260 MB

A tenth of `customer.toml` on 13 virtual machines of 4 cores lost two servers, and resumed after 3.6 s. Shards with a local replica loaded in 0.8 to 1.9 s,
and the others in 2.1 to 3.0 s, where the timeout leaves 1.6 s. Every host had at least one idle core over those 5 s. With memory that the hypervisor has
already backed, such a load takes 0.8 s of CPU time in server and store together. Fresh memory adds about 1.3 s, all on one thread.

| Change | Evidence |
|---|---|
| Up to four jobs decompress blocks and allocate their rows, and one inserts them in order | The slower of two loads, on a busy machine: 1.54, at least 1.56, and 0.54 s before; 0.56, 0.89 and 1.04 s after, alternating. The noise is as large as the gain. |
| A recovery's fetches share a window of 16 chunks, instead of 4 each | Not measured. Four chunks are about 2.5 MB, which is 60 MB/s if a request's round trip takes 40 ms. A handoff's preload keeps 4, since snapshots share its queues. |
| A load across the network avoids the machines of managers and of source stores | Not measured. Five of the six slowest loads of that run were on managers' machines, two of them on the leader's. |

Not built: a reserve of touched memory, which would cost an eighth of each server's size, and twice the shards, which would double each cut's layers.

That cluster's cold restart took 22 s. All but four shards were loaded after 16.5 s, and those four, on one host, 5 s later, while the cores were mostly
idle. A fetch that started again would explain that, so each restart is now logged. Three servers of 2 GB on 2 cores each took 4.8 s on one machine.

## Memory

The benchmark reports the peak, 1.34 to 1.37 times the live bytes on `slice`. I guessed that the memory which survivors
faulted in was counted twice, but removing it changed nothing: 22.44 GB before and after.

| Share | Of live bytes |
|---|---|
| A 2 GB server at rest | 1.165 |
| Of which: mimalloc holds 15 rows of 4 KiB in a 64 KiB page, measured alone | 0.08 |
| Stores, gateways and managers | About 0.04 |
| Refilling the restarted server, whose 2 GB are in memory twice | 0.14 |

Smaller rows would suit the allocator, but their size is part of the reference game's stored worlds. So a handoff now
brings a server 512 MiB at most, and the next one waits 5 s, since the allocator returns pages after 4. A refill of 2 GB
takes about 18 s. An object's row list is also allocated at its exact size.

A sample every 2 s then showed each server growing by 1 MB/s. A write allocated a new row on the tick thread and left a hole
in a loader's page, which mimalloc was not reusing. A row of unchanged length now keeps its allocation, and the short-lived
before-image takes the new one, at the price of swapping their bytes. The growth stopped.

| `slice` for 42 to 44 s with both faults, one run each | Peak, times the live bytes |
|---|---|
| The first release, and preloading | 1.345 |
| Handoffs in batches, exact row lists, and idle threads that exit sooner | 1.307 |
| Rows keep their allocations | 1.290 |

The margin is thin, and the pause helps less than I expected: the sources returned most pages only about 15 s after the
first batch, so three quarters of the refill were still counted twice.
