# Links inside a host

## Problem

`local-250` took 18 cores, and should take two thirds of 0d98a56's 18.6. A profile of the whole machine (`perf record -a -g`, 3 s, beside
other work) and a sampled count of system calls gave:

| Thread | User, cores | Kernel, cores | Context switches/s | System calls/s |
|---|---|---|---|---|
| 250 servers | 9.0 | 1.4 | 37,000 | 98,000 |
| 32 gateways | 2.1 | 2.7, of which `sendto` 2.1 | 8,800 | 245,000 |
| 6 routers | 0.6 | 0.8 | 2,500 | 82,000 |
| 32 stores | 0.6 | 0.8 | 8,300 | 23,000 |
| The load generator, which is not counted | 2.3 | 1.7 | 5,400 | 219,000 |

## Roofline

A write to a client costs 14 µs, since on loopback it also runs the receiver's TCP, and a read 3 µs. An action needs two writes and a read, so
80,000 a second take 2.5 cores. Ten views a second for 40,000 players add 5.6. Batched submission would save the entry to the kernel, and not TCP.
A server's sleep and wake-up cost 13 µs in the kernel: 0.3 cores at 100 a second. The rest of the servers' and routers' system calls, 1.3 cores, are avoidable,
and so are the tasks and queues around them. That leaves about 15 cores, so the target also needs a quarter of the servers' user time.

## Each change

Five clusters ran side by side on an idle 32-core machine, twice. Each had a tenth of `local-250`: 25 servers on 4 machines with 2 routers, and its
period of 9.6 ms and interval of 87 ms. Each row adds to the one above. All runs were valid.

| Change | Cores | Gateways and routers | Servers | Result p50, ms | Main number, ms | Kept |
|---|---|---|---|---|---|---|
| Unix sockets to routers, TCP with TLS otherwise | 1.75, 1.64 | 0.65, 0.59 | 0.88, 0.84 | 31.1, 31.0 | 146, 145 | |
| Client frames written without the socket's task | 1.66, 1.60 | 0.58, 0.55 | 0.87, 0.84 | 30.8, 31.2 | 145, 144 | yes |
| Shared rings to routers, and steps of 1.2 ms for 2.4 | 1.53, 1.46 | 0.53, 0.51 | 0.77, 0.74 | 22.4, 22.3 | 133, 132 | yes |
| Unix sockets to stores and managers | 1.49, 1.42 | 0.53, 0.50 | 0.75, 0.72 | 22.3, 22.4 | 133, 132 | yes |
| A LIFO cache of small blocks in front of mimalloc | 1.46, 1.39 | 0.53, 0.50 | 0.73, 0.70 | 22.4, 22.3 | 131, 131 | no |

The rings win on both CPU time and latency. They were not timed apart from the shorter step, nor on separate machines. The sockets remain as their fallback.
The last row's 2% did not justify an allocator of our own, which is all `unsafe`.

## At full size

`local-250` with 600,000 objects, for 10 s after 10 s of warm-up, without its kill; thin LTO. The first row is from another machine and an earlier
commit, so the runs did not alternate, and the difference includes other changes.

| Run | Valid | Cores | Result p50, ms | Main number, ms |
|---|---|---|---|---|
| Before | yes | 17.1, 17.2 | 34.8, 35.4 | 176, 178 |
| After | yes | 14.9, 14.6, 13.5 | 27.6, 27.2, 26.8 | 154, 154, 151 |
| With a period of 14.4 ms, while the host was noisier | yes | 14.6 | 41.8 | 204 |
| With 10 views a second | yes | 19.9, of which gateways 9.6 | 50.8 | 307 |
| `local-250-double` | no: rates and tick gaps | 20.2 | 180 | 2,558 |

So 12.4 cores is missed, and so is 250 ms with views or with twice the players.

## Design of the rings

| Choice | Reason |
|---|---|
| One pair for each link to a router, not for each pair of nodes | 80,000 rings would cost each frame two TLB misses, and need their own authentication. This was estimated, not built. |
| One writer for each ring | With several, one that is paused between reserving and committing blocks the reader. |
| A sealed `memfd`, passed over the socket after its TLS handshake | No file outlives the processes, and no peer can cause `SIGBUS`. The socket shows the peer's exit. |
| Atomic words, with checked positions | One `unsafe` cast suffices, and stays sound whatever the peer writes. |
| The reader keeps the period, where the router did | A tick or a marker then takes everything that has arrived, and the reads fall evenly between ticks. |

## Failures

- The first direct writes did not count against an `Output::Flush` of the same poll, so a busy player's results stopped for good. The small clusters were valid,
  and every full run timed out. I first blamed a noisy host. `a_reconnect_delivers_more_results_than_a_socket_may_queue` hung too, but I had started to measure before it ran.
- Full runs on a host with several cores of steal time were invalid for the old and the new code alike, and say nothing about either.

## When a ring is read

The socket then only shows that the peer has exited, and an `eventfd` wakes the reader:

| The reader | Reads | Is woken by |
|---|---|---|
| A busy router | In each step: an eighth of its longer period, and at least 0.5 ms | Nothing |
| A busy node | Once in each period, at even distances between its ticks | A marker, a message from the leader, or a full ring |
| An idle router or node, or a node whose period is at most 1 ms | | Any frame |

A ring with invalid positions or lengths closes its connection, which is dialed again.
