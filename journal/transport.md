# Transport

## Problem

250 servers send 2 million messages a second to random peers, and the whole cluster should fit in
16 cores. Batching by destination leaves under two messages in each packet, and a packet costs a
system call at each end and a wake-up.

All figures are from one 32-core AMD EPYC virtual machine that other builds and tests shared. Timed
runs had priority over those, but compare them only with each other. Most are one or two runs.

## Mesh or relays

`benches/transport.rs` has one process per node and no game: 250 servers, 32 gateways, 2 million
messages/s, and 80,000 actions/s of four hops each.

| Route | Linger | Cores | Four hops, p50 / p99 (ms) |
|---|---|---|---|
| Direct mesh | none | 26.3, saturated | 1,401 / 5,259 |
| 32 relays, one per machine | 7.5 ms | 10.4 | 39 / 53 |
| 16 relays, √N | 7.5 ms | 8.7, 8.3 | 48 / 74, 43 / 61 |
| 6 relays | 7.5 ms | 7.3, 7.3 | 64 / 100, 56 / 89 |
| 16 relays | 2 ms | 14.1 | 20 / 32 |
| 16 relays | 4 ms | 11.6 | 26 / 36 |
| 16 relays | 15 ms | 6.7 | 74 / 99 |

The mesh was still working off the backlog of its 39,000 handshakes, so its latency is not a steady
state. Fewer relays and a longer linger trade CPU time for latency at about the same rate, so the
count stays at √N, where each relay has the fewest connections, and the linger is the one control.

The floor on this machine is the number of wake-ups, not bytes. A nearly idle cluster of 42 nodes
took 1.2 cores, which is over 100 µs for each wake-up, cold caches included. AES-GCM was about 2%
of the profile. `strace` shows a server at three system calls for each relay packet.

## Each change, on the real engine

64 servers on 8 machines with the per-server load of `local-250.toml`, two clusters at a time, the
linger at 7.5 ms unless stated. Every run was valid.

| Change | Cores | Result latency, p50 (ms) | Kept |
|---|---|---|---|
| Relay polls once per linger; archive lane on its own thread | 7.2, 7.6 | 56, 57 | |
| Two-phase relay cycle, and small deltas on the node's thread | 6.0, 6.2 | 55, 54 | yes |
| Nodes write to the relay when they go idle, not on a timer | 6.0, 6.1 | 46, 46 | yes |
| Servers' timers deferred to the next relay packet | 6.0, 6.0 | 47, 46 | no |
| Linger 2 ms | 8.5 | 21 | |
| Linger 15 ms | 5.5 | 73 | |
| Transparent huge pages off: 3.2 GB instead of 7.0 GB | 6.6 | 50 | on crowded hosts |

The second row also includes the other commits that landed between the two builds, so its
gain is not the transport's alone. In the transport benchmark the two-phase cycle by itself took
10.5 cores to 9.4 and p50 from 50 to 46 ms; with 36 servers, p50 from 46 to 39 ms. I had expected it
to halve the latency. The default linger is 500 µs × √servers: at 250 servers most of the saving is
there, and the main number of the runs above was about 200 ms.

Deferring timers was a wrong guess: it removed under 2% of the context switches. It was a two-line
experiment in `Transport::limit_deadline`, adding 1.25 lingers to a server's deadline.

Polling the sockets only every 250 µs during a tick was not measured by itself. Before it, three
quarters of a server's `epoll_wait` calls were between the slices of a tick.

## Failures and wrong guesses

- **The fallback caused the storm that it was meant to avoid.** At first a node connected directly
  once every relay had missed its heartbeats in turn. On a starved machine all relays did, every
  server dialled every other, and handshakes took three quarters of the CPU time: 4% of the messages
  arrived. Now only refusals, or 10 s of silence, do that, and a late answer ends the search.
- **The archive lane moved twice.** On the four I/O threads each delta woke three of them. A thread
  of its own still cost two wake-ups for each message. It now runs on the node's thread, and only a
  write over 256 KiB moves to an I/O thread, on the same connection so that the order is kept.
- **aws-lc collects CPU jitter** before its first random number: about 45 ms in each process.
  `.cargo/config.toml` turns that off, so it seeds from the operating system.
- **Servers at nice 10** on a saturated `local-250.toml` cut the main number from 1,613 to 628 ms,
  but raised the longest tick gap from 70 to 118 ms, which breaks a promise. So it applies only above
  16 nodes per core, where managers at equal priority could not keep a leader.

## Reaction times

Three runs each, in one process and its own network namespace, on a heavily loaded machine. The
sender repeats every 20 ms.

| Event | Time |
|---|---|
| Peer stops, until the refusal | 0.6–4.5 ms |
| Peer starts again, until it is reached | 56–62 ms |
| Relay stops, until both directions work | 11–27 ms |
| Relay goes silent | 333–350 ms |
| Interface up again after 0.5 s; after 3–3.8 s | 144–212 ms; 101–409 ms |

## Missed

At the end of this work, with other load on the machine, shortened runs gave:

- `local-250.toml`: valid, but 21.5 cores and a main number of 1.6 s, against 16 and 250 ms. Servers'
  user time was 10.7 cores, their kernel time 1.9, gateways 4.1 and relays 2.1 (3.05 at `v0.1.0`).
- `local-1000.toml`: invalid. It saturated the machine at 25 cores and completed 3 snapshots in 10 s.
  Relays took 4.2 cores. Fewer relays and a longer linger were not tried at this size.
