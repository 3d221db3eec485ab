# Speed on one machine

Unless a row says otherwise, each figure is one run on an idle 32-core virtual machine.
[capture.md](capture.md), [transport.md](transport.md), [archive.md](archive.md) and
[sessions.md](sessions.md) have the changes to those parts, each with its own gain.

## Rooflines

| What | Limit | Measured | The gap |
|---|---|---|---|
| A transfer, sent and applied | Two objects, each a chain of five cache misses of about 100 ns: 1 µs serial, about 0.3 µs overlapped | 2.0 µs of server time at 3.5 M/s on 8 servers | Misses are about a third; the rest is flat: the benchmark's own Zipf draws (an eighth), encoding, staging, the journal |
| The same among 250 processes on 32 cores | As above, if caches stayed warm | About 5 µs, the players' actions included | Each process wakes over 100 times a second with cold caches and TLB, and a batch has 1.6 messages |
| A snapshot round on loopback | Three round trips and two `fsync`s: about 3 ms | About 7 ms (p50 of 13 ms, less half the 10 ms interval and the action's 1.4 ms) | Thread hand-offs to and from the `fsync` jobs |
| A restore of 2 GB | Page faults: 0.2 GB/s for each thread, so 0.6 s on 16 loaders | 0.55 s after a crash | At the limit of eager loading |

## The default interval

`peer-slice` without its event, 12 s at each value:

| `snapshot.interval_ms` | 10 | 25 | 50 | 100 | 200 | 300,000 |
|---|---|---|---|---|---|---|
| Main number, ms | 21 | 36 | 60 | 110 | 213 | n/a |
| Cores | 2.05 | 1.56 | 1.23 | 1.08 | 1.16 | 1.24 |
| Archive writes, MB/s | 11.8 | 8.7 | 7.5 | 6.4 | 5.8 | 4.4 |

From 50 ms up, snapshots cost less than the noise. The wrong guess was that "off" would be cheapest:
its journals grow without ever being released, and that costs as much. The default was 100 ms at
first. It became 70 ms, because `local-250` needs it to approach 250 ms, and because 100 ms is two
ticks, so every cut met the same phase of a tick.

## local-250

The main number was seconds long while a quarter of the machine was idle. Snapshots were on time;
the load generator's six workers each needed half a core, and got a fair share among 300 runnable
threads. With twelve workers it fell from 591 ms to 350 ms. That is a gain of the measurement, not of
the engine. The runs below are 20 s each, without the event, at an interval of 100 ms.

| Control messages | Linger | Tick phases | Main number, ms | Cores | Tick gap p99, ms |
|---|---|---|---|---|---|
| Relayed | 7.5 ms | in phase | 350 | 21.8 | 60 |
| Relayed | 7.5 ms | spread | 410 | 21.6 | 56 |
| Direct | 7.5 ms | in phase | 260 | 21.4 | 57 |
| Direct | 12 ms | in phase | 291 | 20.5 | 59 |
| Direct | 12 ms | spread | 295 | 21.0 | 56 |
| Direct, interval 60 ms | 12 ms | spread | 263 | 21.7 | 55 |

- **Direct control messages** gain about 90 ms for 0.25 cores at the leader, so they are the default
  on one host. Between hosts a packet costs far more, and they stay relayed.
- **Spreading the ticks** was expected to shorten the queues behind each burst. It did nothing for the
  main number. It stays for the 3 to 4 ms of tick gap, and so that cuts meet messages in flight.
- **16 cores was missed.** Servers take 12 cores, gateways and relays 6.5 and stores 2.3. What is
  left is per wake-up and per packet. The next thing to try is one process for all the servers of a
  machine, which the design rules out, or fewer and larger batches at the price of a tick of latency.

The final runs, with the kill and an interval of 70 ms, were far worse than this table: 710 to 1,969 ms at 23 cores.
They rank in the order of the host's contention. The shorter interval, `store.merge_delay_ms` raised from 3 to 10 s
and the recovery after the kill all add load to a machine with no slack; their shares were not separated. The gain
expected from 70 ms was therefore not seen on this workload.

## Trade-offs that were not built twice

- **Handlers on ticks only.** They run between ticks too. A payment has three hops, so the other side
  would add up to 150 ms to a result that takes 1.4 ms. It was not built, so its CPU saving is unknown.
- **On-demand cold rows, and few or many replica groups,** were built later: see [restore.md](restore.md).
- **The sender-side log.** See [cut-protocol.md](cut-protocol.md).
