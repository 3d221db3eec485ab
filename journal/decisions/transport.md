# Transport

This is the design with relays, which `0d98a56` has. [Routers](routers.md) replaced it in `25afb21`. The two-phase cycle is in `48c6119`,
and `6a74cb4` removes it.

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

## Two rates in one relay

At 250 servers a result took 3.8 lingers plus 20 ms, and a profile put 3.8 of the servers' 13 cores in sockets,
TLS and wake-ups: about 60 µs for each wake-up, against 12 µs for a packet. One linger for every peer therefore
overpays between relays. So a relay served servers round-robin, once per linger, and relays and gateways in each of
several cycles. Each row is one 10 s run of `local-250` on an idle machine. Blank rows separate machines and commits.

| Cycles per linger | Relays | Linger, ms | Result p50 / p99, ms | Main number, ms | Servers | Gateways and relays |
|---|---|---|---|---|---|---|
| 1, with fat LTO | 16 | 7.5 | 49 / 78 | 179 | 11.4 | 6.8 |
| 1, with fat LTO | 8 | 7.5 | 52 / 83 | 185 | 11.3 | 6.1 |
| 1, with fat LTO | 16 | 15 | 77 / 125 | 228 | 10.4 | 6.0 |
| | | | | | | |
| 6, interval 120 ms | 8 | 15 | 47 / 90 | 230 | 10.5 | 7.0 |
| | | | | | | |
| 1 | 16 | 7.5 | 49 / 80 | 167 | 12.0 | 6.7 |
| 3, the default | 8 | 12.5 | 45 / 78 | 164 | 11.5 | 6.2 |

So it buys one core at equal latency, or 30 ms at the long linger. I had expected twice that: cycles of 2.5 ms gave
back in the relays what the servers saved, which is why the shortest is 4 ms.

- **A fixed share of servers for each cycle collapsed at 1,000 servers** (42 s, and a rollback). Each of 22 sleeps per
  linger overslept on the busy machine, so servers were probably served too rarely to keep their relay. The share now
  follows the elapsed time.
- **`local-1000` became valid**, at 584 ms and 22.9 cores, from 1,094 ms, 25.9 cores and tick gaps of 680 ms. That is the
  sum of six changes, which were not timed apart: 16 relays for 33; a linger of 50 ms for 15.5; heartbeats that wait for
  the next tick, which removes up to 20 of a server's wake-ups each second; gateway passes of 10 ms; nice 4 for nice 10,
  at which the hottest server starved; and a gateway timeout that grows with the round trip. With a linger of 30 ms the
  result took just as long, at 2.5 more cores: the machine is the queue.
- **Shorter delays for `local-1000`** were tried in four runs of 10 s, one of each. With an interval of 200 ms and 16 relays,
  lingers of 50 and 35 ms gave 585 and 534 ms at 20.6 and 22.7 cores. With 130 ms and a linger of 40 ms, 16 and 10 relays
  gave 509 and 455 ms at 22.6 and 23.8 cores. The last meets the target and is not the default: it was tuned to this one
  workload, whose full run already lacks the idle cores to recover from its kill without tick gaps.
- **Unix sockets within a host** were not built. They would save an estimated 0.9 cores on one host and nothing on the
  customer's, and each read wakes a peer that `epoll` watches for writability.

## One schedule for every layout

Several hosts needed a period for each peer ([real-machines.md](real-machines.md)). The same schedule, with other periods,
replaced the two-phase cycle on one host. It also lets a message from the leader start a server's linger anew, so relayed
control messages no longer wait for it, and hardly add a wake-up. The rows of 64 servers ran side by side, with the load of
`local-250`; those of 500 ran one after the other, with the load of `local-1000`. Each is one run of 10 s.

| Servers | Relay | Control messages | Linger, ms | Result p50, ms | Main number, ms | Cores |
|---|---|---|---|---|---|---|
| 64 | Cycle | Direct | 12.5 | 43 | 157 | 7.28 |
| 64 | Schedule | Direct | 12.5 | 43 | 158 | 7.19 |
| | | | | | | |
| 500 | Cycle | Relayed | 50 | 109 | 505 and 510 | 15.0 |
| 500 | Schedule | Relayed | 50 | 131 | 463 | 14.3, of which the stores used 0.6 less, probably by chance |
| | | | | | | |
| 64 | Schedule | Direct | 12.5 | 45 | 172 | 7.07 |
| 64 | Schedule | Relayed | 12.5 | 45 | 180 | 6.81 |

Relayed control messages had cost 90 ms with the cycle.

Keeping what a tick sends until the server answers its next packet should have removed a third of its writes at a linger of
50 ms. It saved 2.2% and 0.5% of the CPU time in two runs side by side, and delays everything that a tick sends, so it was dropped.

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
  but raised the longest tick gap from 70 to 118 ms, which breaks a promise. It is nice 4 now. With
  equal priority, managers could not keep a leader at 1,000 servers.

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

## A test that timed out under load

`nodes_that_dial_each_other_at_once_lose_nothing` once timed out at a load average of 400. It sends each message once, so any loss
ends in its timeout, while the protocols would retransmit. Reading the code showed two ways for a descheduled thread to lose the
queue. A connection's 250 ms timeout could expire before the socket had been polled once. And an attempt that finished between the
link's two polls started a second one; of three streams, one end may close the one that the other writes. Both are closed. Neither
keeps a link down, since each ends in a new attempt.

With the test's process stopped three times for 300 ms at random moments, 4 of 600 runs failed before and none of 600 after.

## Lanes

Each pair of nodes has one connection for each lane, opened on first use.

| Lane | Carries | Thread | Queue for each peer |
|---|---|---|---|
| Control | Directives, statuses, Raft, admin requests | The node's | 16 MiB |
| World | Messages between servers and gateways | The node's; a direct link writes batches over 2 MiB on an I/O thread | 32 MiB |
| Archive | Deltas and their acknowledgements | The node's; writes over 256 KiB use an I/O thread | 128 MiB |
| Bulk | Bases, restores, repair | Up to four I/O threads, which also do handshakes | 128 MiB |

A full queue drops new messages. An empty one takes any message up to the limit of 1 GiB.

## Huge pages

On Linux, a process turns transparent huge pages off if 64 MiB for each node of its host would
exceed a quarter of the memory. A server also turns them off during `snapshot create --full`.
