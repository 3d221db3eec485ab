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

Three later runs with the kill gave 710 to 1,969 ms, and I blamed the shorter interval and `store.merge_delay_ms`. That
was wrong: the same commit gives 190 ms on a machine whose host is quiet. The main number follows the time that the
virtual cores wait for the host. In one machine, with nothing else changed, it was 476 ms with 41 s of such waits in the
run and 190 ms with 0.6 s. The first runs in a new virtual machine always wait most.

## CPU time per message

The profile of a server is flat: no function has more than 7%. With ten processes on each core, code runs about three
times slower than in a process that keeps its caches. These are the changes, with their own lines in two profiles of
`local-250`. None is large enough to time alone against the noise of about 0.5 cores.

| Change | Cores before | After |
|---|---|---|
| Prefetch a picked object by its slot, and reuse the slot instead of hashing its id three times | 0.69 | 0.46 |
| Prefetch a message's object without an intermediate list | 0.46 | 0.35 |
| Chain messages by destination instead of sorting them | 0.22 | 0.15 |
| Keep a short batch inline instead of in a shared allocation | 0.28 | 0.23 |
| Check the fault hooks without a lock | 0.23 | 0.21 |
| The reference game decodes its schedule once per zone and tick, not twice | 0.13 | 0 |

Together they took the servers from 7.2 to 6.4 cores at 3.5 M transfers/s on 8 servers (one run each).

I suspected the instruction TLB and the branch predictor, which 320 processes with different addresses cannot share. Both
guesses were wrong. Two runs each, on one idle machine:

| Build | Servers' cores | All roles |
|---|---|---|
| Thin LTO | 12.9, 12.6 | 21.9, 21.2 |
| Fat LTO, one code generation unit | 11.8, 11.4 | 20.7, 20.2 |
| The same without address randomization | 11.5, 11.3 | 20.3, 20.0 |
| The same with its code on huge pages | 11.4, 11.2 | 20.3, 19.9 |

Fat LTO takes several times as long to build, so at first it was not the default.

**Why 16 cores is out of reach.** 240,000 client frames a second cost 2.4 cores in the kernel alone, at 12 µs a write,
because on loopback the sender also runs the receiver's TCP. With their parsing and sessions that is 4.4. Transfers at the
warm rate are 4 more, actions 1.5, and encoding and storing snapshots 2.5: 12.4 before any server wakes or any packet is
relayed, and those cost 6 to 7. Doubling the linger saves 1.8 cores and adds 50 ms. Latency is the main number, so the
default keeps it.

## What the full runs added

The short runs above hid two things. The players' backlog after the kill takes every core, and gives tick gaps for a few
seconds. And the window from 80 to 90 s had 438 to 610 ms in three runs of three, where most others had about 200.
I first took that for the end of the run, but it stayed at 80 s in a run of 110 s, and a run with `store.fold_percent=1000`
had no peak there. By then the deltas have reached the size of the bases, on every store at once, since all began together.
[archive.md](archive.md) has the fix.

Those two runs were on a slower host, and had 319 to 970 ms in every window before the kill. To rule out a regression, I
ran an earlier and the final build alternately for 10 s, while the same code needed 23 to 25 cores: 418 and 418 ms against
204 and 343. About 22 cores for the nodes is the edge of saturation, so a host that is 8% slower triples the main number.

## After a kill

A timeline in steps of 100 ms (125 servers at the load of `local-250`, on 24 cores) showed the servers running again
150 ms after the kill. The other 800 ms were a backlog of client frames: each player gets `sync`, its last result and
`durable` again, and then sends a probe. Two things made that backlog larger than it had to be.

- **Repeated results.** A client acknowledges with its next action, so nearly every player has one result that the protocol
  repeats. The gateway queried the server for it, though it had the durable result itself. It now sends it with `sync`.
- **Repeated requests.** The gateway's timeout was a fixed 220 ms. Once answers took longer it sent everything twice, and after
  500 ms it also dialled the servers, which showed as 1.5 cores of TLS handshakes in a saturated run. The timeout now
  follows the mean delay of answers.

Together they took the resume from 1,177 to 761 ms on 22 cores, in one run each; they were not timed apart. A higher
priority for the load generator gave 753 ms, so it was not the bottleneck, as I had guessed.

**Tick gaps** had a cause in the server. It applied up to 512 messages between any two steps of a tick, and a tick has
about 50 steps. A backlog could so stretch a tick of 0.6 ms to 30 ms of CPU time, of which a server on a saturated host gets
a sixteenth. A tick now runs in slices of 1 ms. With that, and fat LTO, nine of these ten runs were valid (`local-250`
for 20 s, with its kill, on an idle machine, in this order):

| Servers' nice value and slice | Others' slice | Host wait, s | Longest tick gap, ms | Main number, ms | Resume, ms | Cores |
|---|---|---|---|---|---|---|
| 4, default | default | 118 | **108** | 253 | 987 | 19.9 |
| 4, 1 ms | default | 20 | 74 | 177 | 804 | 19.7 |
| 0, default | default | 2 | 72 | 158 | 787 | 18.6 |
| 4, default, late ticks real-time | default | 2 | 74 | 163 | 844 | 19.5 |
| 4, default | default | 1 | 74 | 157 | 721 | 18.6 |
| 2, 1 ms | 1 ms | 1 | 70 | 160 | 750 | 18.8 |
| 4, default, `SCHED_BATCH` | default | 1 | 85 | 155 | 716 | 18.7 |
| 0, 1.5 ms | 0.5 ms | 0 | 71 | 160 | 849 | 18.8 |
| 4, default | 0.7 ms | 0 | 74 | 156 | 772 | 18.6 |
| 2, default, late ticks real-time | default | 0 | 74 | 160 | 817 | 19.0 |

I had expected the scheduler to matter, since a server was runnable but waiting for 38% of the time while five cores were idle.
It hardly does. The boosters cost up to 0.9 cores for nothing. Servers keep nice 4, and get the 1 ms slice, which costs nothing
and held on a noisy host; that is weak evidence. Pinning servers to cores was tried only on a saturated machine, to no effect.

## Spending the slack

With `local-250` near 160 ms, the 90 ms below its target could buy CPU time. Each row is one run of 10 s without the kill,
on an idle machine with a quiet host. Blank rows separate machines and commits.

| Build | Control messages | Interval, ms | Linger, ms | Relays | Main number, ms | Cores |
|---|---|---|---|---|---|---|
| Thin LTO, built in 121 s | Direct | 70 | 12.5 | 8 | 171 | 20.4 |
| Thin LTO with one code generation unit, 221 s | Direct | 70 | 12.5 | 8 | 165 | 19.4 |
| Fat LTO, 338 s | Direct | 70 | 12.5 | 8 | 164 | 19.1 |
| Fat LTO | Direct | 70 | 20 | 8 | 201 | 18.3 |
| Fat LTO | Direct | 70 | 26 | 8 | 225 | 17.2 |
| Fat LTO | Direct | 100 | 20 | 8 | 222 | 16.4 |
| | | | | | | |
| Fat LTO | Relayed | 120 | 12.5 | 8 | 219 | 17.0 |
| Fat LTO | Relayed | 120 | 16 | 8 | 225 | 16.6 |
| Fat LTO | Relayed | 120 | 16 | 6 | 223 | 15.9 |

The last row meets both targets, but only for 10 s: a full run adds a core of compaction, and at 120 ms a full run on a noisy
host had 268 ms and 20 cores. The default keeps that row's relays and linger, with an interval of 90 ms. It gives up the 16
cores for a margin on the main number. Fat LTO became the release profile.

Three full runs with that default had 18 of 24 windows under 250 ms and main numbers of 438, 487 and 235 ms, on a noisy host. Those
18 were 208 to 239 ms, where I had predicted 195: compaction and the noise cost more than 10 s runs show. Two of the three had no
peak at 80 s, nor had the full run at 120 ms, so the pacing of compaction removed it at least in part.

For `local-1000`, 20 s with its kill, an interval of 150 ms instead of 200 took the main number from 502 to 412 ms, for 1.1
cores. Ten relays for 16 gave 405 ms, and twelve with a linger of 40 ms gave 390 for 1.4 cores more.

## What did not save CPU time

Two clusters of 64 servers ran side by side on the same cores, which cancels the host's noise.

| Change | Servers' cores before | After |
|---|---|---|
| Tick slices, a table for Zipf draws, and fingerprints for location hints | 4.68 | 4.60 |
| jemalloc for mimalloc, whose cold free lists are 0.75 of the 22 cores. It needs 4.2 GB instead of 7.2. | 4.58 | 4.95 |

I had expected 8% from the first row. The Zipf draws fell only from 0.15 to 0.10 cores: on a cold cache a table lookup costs
about as much as the powers that it replaces.

## Handlers on ticks only

`e82003c` queues messages and actions until the next tick, and `da29561` removes
that. `peer-slice` with half of its targets on neighbors, default interval, two alternating runs of 10 s:

| Handlers run | Main number, ms | Result p50, ms | Servers' cores | All roles |
|---|---|---|---|---|
| On arrival | 81, 79 | 1.7, 1.5 | 1.26, 1.09 | 2.14, 1.86 |
| On ticks only | 198, 200 | 74, 74 | 0.83, 0.79 | 1.55, 1.47 |

A quarter of the CPU time for 120 ms is a worse rate than the linger's, which users can already set, so it is not a switch.
The other trade-offs are in [transport.md](transport.md), [cut-protocol.md](cut-protocol.md) and
[recovery.md](recovery.md).

## The scheduler again

One run of `local-250` without compaction changed the threads' affinity and priority every 10 s.

| Setting | Servers' cores | Gateways' | Relays that wait for a core | p99 to `durable`, ms |
|---|---|---|---|---|
| Default, with relays at nice -15 | 10.5 | 4.5 | 0.3 | 216 |
| Each server on one core | 10.5 | 4.6 | 0.3 | 225 |
| Each gateway and store too | 10.2 | 4.3 | 0.4 | 228 |
| Default again | 10.6 | 4.6 | 0.3 | 223 |
| Relays at nice 0 | 10.9 | 4.7 | 1.6 | 227 |
| Gateways and stores at nice -10 | 10.9 | 4.8 | 0.5 | 242 |

I had expected pinning to save a fifth, by keeping each server with one L3 cache. It saves 3% at most. The relays' priority was later
[removed](overload.md#priority-for-relays-was-a-mistake).

Two further runs had 400 to 1,700 ms, and I blamed compaction, which began at the same time. Three small clusters of another experiment
were running beside them. Without those, compaction does not show in the main number. So about three cores of other work double it.

The remaining tick gaps come in the second after a rollback, when the players' backlog takes every core. I guessed that relays at nice -15 starve a
server on their core. Each row is one run with ten kills, 3 s apart.

| Nice value of relays, of servers | Gaps above 100 ms | Longest, ms | Resume, ms |
|---|---|---|---|
| -15, 4 | 2 | 103 | 822 to 1,174 |
| -8, 4 | 2 | 117 | 744 to 1,067 |
| -15, 0, on a noisier host | 0 | 95 | 819 to 1,379 |

The guess was wrong. Servers at nice 0 may trade those gaps for resume time, but one run does not show it, so nothing changed.

## Profile-guided optimization

A flat profile with cold caches is what it suits. The training run had 8 servers, so `local-250` was new to the build. Each row is one full run.

| Build | Linger, ms | Servers' cores | Gateways' and relays' | All roles | Main number, ms |
|---|---|---|---|---|---|
| Release | 15.6 | 10.4 | 6.4 | 19.4 | 224 |
| Profile-guided | 15.6 | 8.9 | 6.1 | 17.3 | 211 |
| Profile-guided | 22 | 8.3 | 5.7 | 16.2 | 239 |

It saves 15% of the servers' time, and still misses 16 cores. Gateways gain little, because 2.2 of their 4.7 cores are `sendto`, spread over the whole TCP
stack. That agrees with [the roofline](#cpu-time-per-message): 12.4 cores before any wake-up or relayed packet. It is a script and not the default, because
a committed profile would go stale with each change, and would not fit a studio's game.

The first attempt could not merge its profiles. They are written continuously, so that killed nodes keep them, and that needs value profiling turned off.

## The cost of snapshots

On `peer-slice` a cut every 70 ms cost 0.16, 0.04 and 0.15 cores of about 1.3. The servers' share is within the noise. The rest is steady: 0.07 to 0.08 cores in the stores,
and 0.03 to 0.04 in the managers, for 14 rounds a second of synced appends and Raft commits. That alone is 9% of so small a load, so 10% is met or missed
by the noise. The [curve](#the-default-interval) shows that a longer interval buys little.

At `954ff9f` the default interval is much shorter, and gives this workload a main number of 22 to 27 ms. Three alternating pairs of 10 s had 1.76 / 1.48 / 1.61 cores,
against 1.11 / 0.91 / 1.24 with an interval of 15 s. The first of the former and the last of the latter had about a core of steal time. In the quiet pair the stores
added 0.21 cores, the servers 0.17, the managers 0.14 and the gateways 0.06. So the default misses 10% by far on so small a load.

## From commit to commit

[Another entry](earlier-figures.md) has the method and the rest of the figures of `954ff9f`. Rows ran on different days and
virtual machines, so a difference includes the host's noise. `8b76840` and `c344201` are release builds, with relays and a longer default interval.

| Workload | Commit | Valid | Main number, ms | Resume, ms | Cores |
|---|---|---|---|---|---|
| `local-250`, 600,000 objects, 30 s | `0f520ab` | yes | 180 / 177 / 176 | 779 / 737 / 778 | 18.4 / 18.0 / 18.0 |
| | `954ff9f` | yes | 157 / 157 / 153 | 664 / 564 / 570 | 14.9 / 14.1 / 13.8 |
| `peer-slice`, a cut every 10 ms | `0d98a56`, on a busy host | yes | 18.4 / 17.5 / 20.1 | 164 / 150 / 233 | 2.19 / 2.01 / 2.64 |
| | `88ad978`, alternating with it | yes | 17.4 / 21.6 / 20.5 | 151 / 256 / 213 | 2.08 / 2.69 / 2.61 |
| | `954ff9f` | yes | 17.0 / 16.7 / 17.2 | 152 / 151 / 152 | 1.85 / 1.82 / 1.81 |
| `slice` | `52979da` | yes | 35 | 571; 2,364 | 6.8 |
| | `954ff9f` | yes | 33 | 559; 2,158 | 5.6 |
| `hotspot` | `88ad978`, shortened | yes / no (a tick gap of 111 ms) / yes | 39 / 244 / 63 | | 10.0 to 11.8 |
| | `954ff9f`, with 1.9 cores of steal time | yes | 57 | | 10.5 |
| `slice-full-save` | `8b76840` | yes | 89 | 2,254 | 5.9 |
| | `954ff9f` | yes | 40 | 2,044 | 5.7 |
| `slice`, rewritten in 60 s | `c344201` | yes | 1,079 / 150 / 148 | | 8.3 / 9.7 / 9.8 |
| | `954ff9f` | yes | 65 | | 9.3 |
| `local-1000` | `c344201` | no (177 ms) | 904 | 1,090 | 21.6 |
| | `954ff9f`, 30 s | yes | 436 | 1,108 | 19.4 |
| | `954ff9f` | yes | 947 | 996 | 19.1 |

The short run of `local-1000` met its target of 500 ms, and the whole run missed it in the window from 80 to 90 s.
That is the window in which [compaction once delayed `local-250`](#what-the-full-runs-added), but this guess is untested. A run of 200 s, to see whether it lasts,
gave no result, because I had set its timeout too low.

## The gain from `0d98a56` to `954ff9f`

`local-250` at its full rates, with 600,000 objects, for 30 s after 10 s of warm-up, with its crash at 15 s.
The commits alternated, and every run was valid.

| | `954ff9f` | `0d98a56` | Target |
|---|---|---|---|
| Main number, ms | 157 / 157 / 153 | 205 / 209 / 209 | 250 |
| Window with the rollback, ms | 470 / 419 / 450 | 545 / 559 / 588 | |
| Median to the result, ms | 27.6 / 27.1 / 26.9 | 53.0 / 53.1 / 53.5 | 35 |
| Cores | **14.9 / 14.1 / 13.8** | 18.5 / 18.1 / 18.3 | Two thirds: 12.2 |
| Resume, ms | 664 / 564 / 570 | 802 / 794 / 762 | 1,000 |
| Longest tick gap, ms | 84 / 85 / 97 | 80 / 73 / 84 | 100 |
| Peak memory, GB | 24.2 / 24.2 / 24.6 | 20.9 / 22.1 / 22.0 | |

Each commit ran its own load generator. The newer one uses more workers, which shortens resume times, so that gain is not all the engine's.
