# The cut protocol

## Problem

A snapshot must be a consistent cut of 250 to 1,000 servers, about ten times a second, while
forwarding reorders messages. Its duration is most of the main number, and its packets are paid for
at every server on every round.

## Options

| Option | Per snapshot | Verdict |
|---|---|---|
| Chandy-Lamport markers | 62,250 markers at 250 servers; needs FIFO | Not built. Ten rounds a second would add 0.6 M frames/s, and forwarding breaks FIFO. |
| Colors and counting; write the part at the cut, and each late message after it | Two or more writes and `fsync`s for each server, since some message is nearly always late | Not built. The head of a chain becomes (epoch, number of late records) for each shard, which the Raft entry and every quorum check must carry. |
| Colors and one **global balance**; the leader seals, then each server writes once | One write and 13 statuses for each server | The first release; `306514d` replaced it. |
| Colors and **a count for each receiver**; each server seals by itself, and writes once | One write and two statuses for each server | Chosen. |
| Sender-side log with acknowledgements | No drain, but every unacknowledged message is saved, applied or not | Built and measured; see below. |

Writing once gives a shard exactly one layer for each epoch, with the in-flight log inside it. A chain's
head is the epoch, and "the last late record is durable too" holds by construction. A later complete
snapshot supersedes an earlier open one, so no abort path exists. A seal also proves that every batch of
its color has arrived, so with snapshots on almost no explicit acknowledgements are sent.

## The roofline of a round

With `c` for a control hop, `d` for a message between servers, and `w` and `r` for a replicated write and a Raft
commit (each a round trip and an `fsync`), and each term the maximum over all servers:

| Protocol | Cut to `durable` | By the formula | Simulated |
|---|---|---|---|
| Global balance | c + d + 2c + w + c + r + c | 108 ms | 103 ms |
| Count for each receiver | c + max(d, 2c) + w + c + r + c | 84 ms | 80 ms |
| Sender-side log | c + w + c + r + c | 60 ms | 58 ms |

The figures are for `worldcut-sim scale`, whose links are those of 250 servers on 32 VMs: c up to 12 ms, d up to 24,
w and r about 12. The VMs themselves had measured 114 ms for the first row. A log at the receiver cannot beat the second
row, since the receiver cannot write a message before it has arrived.

On those VMs the second row measured, as medians after the cut: half of the counts at 20 ms, the last at 44, half of
the parts at 67, the last at 112, and 10 more for Raft. So a typical server is on the roofline, and the 45 ms between it and
the last are two or three hosts whose cores were stolen. A straggler is waited for twice: for its counts, and for its part.

## A count for each receiver

The global balance fell with every late message, so each server reported a dozen times, and the leader's seal started
only after the last report. Now a server reports once, at the cut, how many batches it sent to each peer. The leader
adds the columns and answers each server with one number, while the batches are still on their way.

| Simulated, 250 servers at 2 M messages/s | Round, ms | Longest wait for `durable`, ms | Managers' messages | Their kB |
|---|---|---|---|---|
| Global balance | 103 | 176 | 4,252 | 390 |
| Counts | 80 | 156 | 1,089 | 139 |
| Balance, direct control (c = 3.5 ms) | 72 | 146 | 4,055 | 169 |
| Counts, direct control | 60 | 134 | 1,096 | 136 |
| Balance, interval 35 ms | 103 | 156 | 3,708 | 258 |
| Counts, interval 35 ms | 81 | 119 | 1,097 | 166 |
| Balance, 1,000 servers at 1 M/s | 105 | 178 | 12,567 | 1,098 |
| Counts, 1,000 servers | 82 | 155 | 4,270 | 346 |

- **The worry was N² bytes at the leader.** An entry takes two bytes and only peers that got a batch have one, so a
  server's counts are bounded by its own traffic as well as by the cluster. The leader's bytes fell.
- **Cuts overlap fully.** A cut no longer waits for the seal of the one before, so a shorter interval now shortens the
  wait by as much. A message can then be late for two snapshots, and must be in both: `LogInOneSnapshot` is that defect.
- **The digest left the seal.** Counts are of batches. The audit at completion still compares the digests of messages.
- **A new leader needs every server's counts again,** even those that its predecessor answered, because another server
  may have missed its total. Cumulative counts would avoid that, but are dense and three times the size.
- **A directive to all servers counts as their heartbeat.** That is included above, and was not measured alone.

Considered and not built then. Store reports and sums in routers came [later](#a-round-that-waits-for-each-host-once).

| Option | Why not |
|---|---|
| Encode the rows while counting runs | Encoding and compressing took 0.16 cores in a profile of `local-250`, or under 0.1 ms for each part. |
| Write after a guessed delay, and skip the snapshot if a message comes later | The delay must cover the p99 of the slowest message, which is no shorter than the exchange. |
| Stores report to the leader, in place of answering the server | About 12 ms and four of a server's ten packets. Retransmission and gaps in a chain need the answer all the same. |
| Add up the counts in relays | The relays hold no protocol state, and a thousand servers do not need it. |

## The sender-side log

`283cb8d` has it, and `05a1fd0` removes it. A server writes at the cut: its
inbox, its unacknowledged batches, and the sequence numbers that it has received. A restore compares the last two
across servers. It passes 10,000 seeds, with 9,369 rollbacks and 4,077 handoffs. Exports were not adapted.

| Simulated, half of the traffic by Zipf's law | Round, ms | Archive bytes per server and snapshot | Acknowledgements |
|---|---|---|---|
| 250 servers: receiver | 80 | 5,209 | 3.5 |
| Sender, acknowledged within 200 ms | 58 | 17,103 | 4.7 |
| Sender, within 50 ms | 57 | 12,780 | 151 |
| 1,000 servers: receiver | 82 | 1,547 | 2.9 |
| Sender, within 200 ms | 58 | 9,042 | 43 |
| Sender, within 50 ms | 59 | 5,181 | 60 |

| `local-250` for 10 s on an idle machine, three alternating runs | Main number, ms | Cut to last part, ms | Cores | Archive writes, MB/s |
|---|---|---|---|---|
| Receiver | 183 / 185 / 183 | 44 / 43 / 41 | 21.4 / 21.4 / 21.1 | 142 / 140 / 142 |
| Sender | 173 / 171 / 166 | 31 / 30 / 31 | 21.4 / 21.2 / 21.2 | 196 / 198 / 195 |

These runs had 500,000 objects. The sender's were not `valid`, because their exports lack the logged messages. The bytes
differ less than in the simulator, whose world changes almost no rows.

The old estimate saw only its size. It is 13 ms faster on one machine, at the same CPU time, and would gain more between
hosts, where it waits for a straggler once. It loses all the same:

- **No audit.** Which logged batches are in flight depends on pairs of servers, so no sum over the parts can check
  currencies, items, objects or messages before a snapshot completes. The first version failed 112 of 5,000 seeds, nearly
  all with duplicated or lost assets, and the engine had completed those snapshots. Only the simulator's checker saw it.
- **A shard is no longer readable by itself.** Exports, backups and handoffs all rely on that.
- **More rules.** Acknowledgements need a color. No cut may start until a restore's replay has been acknowledged. A
  drained server must withhold acknowledgements for what it forwards, since no part logs its channels.

## An interval that the cluster sustains

`local-1000` spiraled. Slow rounds made seals later than the channels' timers, so every batch was acknowledged and then
retransmitted, which slowed the rounds. The interval is now at least three round trips to the median server, and those
timers grow with it. The duration of a whole round was rejected as the signal: a slow disk or a lost message lengthens
it too, and fewer snapshots would then only add latency.

| `local-1000` for 10 s on an idle machine, three alternating runs | Main number, ms | Snapshots | Cores |
|---|---|---|---|
| Counts for each receiver | 9,437 / 2,398 / 1,328 | 2 / 23 / 58 | 25.8 to 26.4 |
| And the round trip | 993 / 1,065 / 827 | 70 / 59 / 79 | 25.5 to 26.2 |

That ended the spiral, but not the saturation. The round trip was 20 to 38 ms there, and 14 ms on healthy VMs, so no
larger factor could tell the two apart safely. At a fifth of the load, on a shared machine and once each, an interval
of 280 ms gave 505 ms and one long tick gap, where 70 ms gave 1,029 ms and 320 of them; the stores took 1.8 cores
against 3.8. So the interval also has a floor of 200 µs for each server that shares a host.

I expected that floor to shorten the main number at full load too. It did not, because cheaper relays had ended the
saturation meanwhile: 620 / 563 / 600 ms at 20.7 to 21.6 cores with it, against 584 ms at 22.9 cores in one run of a slightly
earlier commit without it, where cuts were 118 ms apart. It stays for the cores. Values in between were not tried.

The stores searched every shard's layers for every pin on each heartbeat, which was 0.21 of their 1.5 cores in a profile
of `local-250`. They now remember the result until a layer is removed. That gain was not timed.

## A round that waits for each host once

On real machines a round waited for the slowest host three times, and each cut for a status of every owner. Markers took the leader out of
the seal. These changes remove the other waits. The roofline becomes c + max(d, marker) + write + `fsync` + c + r + c.

| Change | Messages of a server in a round | Note |
|---|---|---|
| Markers alone | 11 | |
| Pipelined cuts | 10 | The status at the cut is gone. A report says how long the server held its part, which gives the round trip without it. |
| Store reports | 7 | A store adds one report for each sync that makes a group whole. |

- **Open snapshots.** Up to 12 are open, not 3. A limit alone would give a slow round a burst of cuts and then none, so cuts are
  also a fifth of the oldest one's age apart.
- **Saturation** is now the round trip above its minimum. Three whole round trips would have been 20 to 45 ms on healthy machines.
- **A store reports groups, not shards,** and a set of epochs, not its newest: a base makes an epoch reachable without the one before.
- **Acknowledgements are deferred, not removed.** After 150 ms without a completion the store sends them, and the server reports as before.
  So a store that cannot reach the leader costs that delay, and only if its quorum needs it. Gaps, large writes and repeats are answered at once.
- **The commit delay** was free only while every store waited for the same last write. One lost packet held up a store's other writers for
  25 ms, so the wait is now at most a quarter of the interval.
- **Raft is unchanged.** The leader already syncs while its followers do, and a completion that waits for the previous one is superseded
  by the next. A commit took 1.8 ms on one machine.

### What a round costs

16 servers of 16 shards and four stores, with routers and without clients, on a busy machine. These are CPU times from `/proc`, one run each.

| Build, window | Cuts/s | Cores: servers, stores, managers, gateways | Disk writes, MB/s | A store's memory, MB |
|---|---|---|---|---|
| `0d98a56`, 8 s | 6.7 | 0.54, 0.06, 0.06, 0.20 | 4.5 | |
| | 60.9 | 0.85, 0.41, 0.26, 0.20 | 12.0 | |
| New, 8 s | 6.6 | 0.56, 0.06, 0.06, 0.19 | 4.5 | |
| | 62.4 | 0.83, 0.37, 0.19, 0.29 | 12.2 | |
| New, 45 s with compaction | 14.1 | 0.56, 0.14, 0.07, 0.19 | 7.6 | 90 to 100 |
| | 62.0 | 0.77, 0.47, 0.16, 0.25 | 13.7 | 160 to 188 |

So a round costs 0.91 ms for each server, against 0.98, which is within the noise. I had expected more from three fewer messages, but on loopback
they are cheap, and the markers cost the routers as much. The profile is flat: half is the kernel, mostly wake-ups, and no function of ours has 2%.
Much less would need one layer for each part instead of each shard, which is a new archive format. A layer takes about 160 bytes before any change.
Three kills of a server took 0.17 to 0.23 s to resume at 15 ms, and 0.09 to 0.21 s at 70 ms.

The cost model keeps the earlier 1.4 ms, adds four packets between hosts, and gives rounds an eighth of a host's cores.
That is 15 ms for four servers on four cores, and 87 ms for 250 on 32. The leader's term, 60 ms at 1,000 servers, is from the simulator's CPU times.

| 10 s on an idle machine, fewer objects, three alternating runs | Main number, ms | Cores | Snapshots | Archive writes, MB/s |
|---|---|---|---|---|
| `local-250`, markers alone | 453 / 412 / 419 | 18.1 / 16.8 / 17.0 | 35 | 86 |
| With all three changes | 180 / 181 / 180 | 18.6 / 18.6 / 18.5 | 114 | 130 |
| `slice`, markers alone | 89 / 89 / 87 | 5.3 / 5.3 / 5.1 | 142 | 6 |
| With all three changes | 31 / 31 / 31 | 5.6 / 5.7 / 5.5 | 631 | 10 |

The first row is no fair baseline. It cut about every 300 ms, the old pacer's maximum, probably because that still timed the counts, which markers
had made late. The three changes were not timed apart here.

With the routers included, `local-250` had 180 / 173 / 180 ms on 17.9 / 17.3 / 17.7 cores, and `0d98a56` had 218 / 205 / 206 ms on 19.3 / 17.5 / 18.1.
`hotspot` followed in the same runs. The old build finished both in 44 to 49 s, and the new one reached the limit of 60 s each time. I did not find out why.

### The trace

The leader already has each part's round trip, audit and quorum, so the trace needs no message and no synchronized clock. Its first version
named only a machine that was late against the median, and so named noise when two of three stores were slow. A step that is slow everywhere
now counts too. One blind spot remains: a single delayed marker or batch shows as a slow `seal` at its receivers, not at its sender.

## Auditing messages without counters for each epoch

The first sketch had sent and received counts for each epoch, reset with each generation and kept
for departed servers. All three rules went away when the count moved into the shard: each shard
saves "ever sent minus ever applied", as a count and a multiset digest. The sum over all shards is
the set of messages in flight. It rolls back with the shard, moves with it, and `snapshot verify`
can recheck it from stored bytes. An injected message is simply still outstanding.

## Wrong guesses

- **Back-pressure by refusing batches.** A full inbox first refused batches, on the idea that the
  sender's unacknowledged bytes would then throttle it. The simulator found that this deadlocked a
  handoff, so late batches were exempted. That made it useless: every refused batch turned late at
  the next cut, was accepted, and was released at the sender by the seal. At 4 M transfers/s on 8
  servers the inboxes held millions of messages, each snapshot logged all of them again, tick gaps
  reached 565 ms, and the missing acknowledgements looked like a partition and caused a rollback.
  Now every packet carries its sender's inbox pressure, and handlers get `overloaded` for that
  destination. At 8 M/s, twice the load, there was no rollback and memory was 3.5 GB, against 5.6.
- **A limit in bytes.** 32 MiB is 2 M small messages, or seconds of work. Each message now also
  counts 512 bytes, which keeps the backlog near one tick.
- **One empty snapshot means an idle world.** At 15 ms most epochs have no tick, so cuts would pause and resume at each one. A requested
  snapshot was also followed by others, since cuts ran until its audit. A backup test found that. Cuts now pause after two ticks without a change.

## The interval between cuts

The leader cuts at the longest of these intervals, and keeps at most 16 snapshots open.

| Interval | Reason |
|---|---|
| `snapshot.interval_ms` | |
| The interval at which rounds take an eighth of the most crowded host's cores; at most 150 ms | A round costs a fixed CPU time for each server and packet. More than twelve hosts [add up to 12 ms](slow-host-rounds.md). That gives 33 ms on 64 hosts with 4 cores and 4 servers each, and 106 ms on 1,000 hosts with one of each. |
| 0.06 ms for each server of the cluster; at most 150 ms | The leader is one thread. |
| Three times the queue delay to the median server and back, once it has lasted for a second; at most 300 ms | Rounds would add to the queues of a saturated cluster. A delay that a shorter interval does not increase stops counting after 10 s. |
| A fifth of the age of the oldest open snapshot | Slow rounds get evenly spaced cuts. |

Each snapshot also writes about 30 bytes for each replica of an unchanged shard. A longer interval saves those writes,
CPU time and the stores' memory. The [snapshot trace](../../docs/monitoring.md#snapshot-trace) shows what rounds wait for.

## The conditions for a cut on demand

A small, lightly loaded cluster cuts as soon as an action has its result, if at most one snapshot is open. Such a cut follows the last one by
at least 1 ms for each server, 0.06 ms for each shard, and the intervals above other than `snapshot.interval_ms`. There are none
if that is over two thirds of `snapshot.interval_ms`, or while a server spends a tenth of its time in handlers.

## Cuts around long systems

A server cuts, seals and uploads only between two handlers or systems, so a round waits for the longest that is running anywhere. Servers with a
system of over 4 ms therefore start their ticks together, on the leader's clock, and rounds advance while all of them are idle. That needs two cores
for each server of the host. Other servers spread their ticks over the period.

If a round fits between two such ticks and the interval is 12.5 to 16.7 ms, the leader places three cuts in each period around them, instead of spacing the cuts
evenly. With 20 ms of game logic on ten servers of one host, the median and p99 to `durable` are 24 and 46 ms in one system, and 22 and 33 ms in slices.

## The messages of a round

Whatever the size of the cluster, a server exchanges seven messages for each snapshot.

| Step | Messages | Size |
|---|---|---|
| Cut | A directive from the leader, and the number of batches sent to each peer | Two bytes for each peer that got a batch |
| Seal | A marker with the total that the server must receive | A bit for each server |
| Write | A write to each of three stores, and as many again for each further replica group | The changed rows and in-flight messages |
| Complete | A status with the part's audit. The stores report their syncs to the leader. | Constant |

## When a long interval drops

A long interval drops to 250 ms while an outbox is an eighth full, an object has 4,096 unacknowledged actions or 4 MiB of their results, or a gateway has 64 MiB of new results.
A quarter of `server.max_journal_bytes` forces an early snapshot. While a 256th of it waits over 1 s for the stores, no other snapshot starts.
