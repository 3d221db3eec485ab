# The CPU time of gateways and routers

## Problem

On `customer-slice` the engine took 2.6 cores beside the game's 4.0, and gateways and routers were over a third of that. A durable payment at 50,000/s took 56 µs,
of which the gateway took 36. A profile of 4 s (`perf record -e cpu-clock -g`, thin LTO, a 32-core virtual machine with a load average of 30 to 40) gave, in cores:

| Gateways and routers | `customer-slice` | Payments | An eighth of `local-250` |
|---|---|---|---|
| Writes to clients, a second | 22,400 | 100,000 | 20,000 |
| Those writes, which on loopback run the receiver's TCP too | 0.28 | 1.04 | 0.24 |
| Waking the load generator | 0.11 | 0.49 | 0.08 |
| Reads from clients | 0.02 | 0.13 | 0.03 |
| Sleeping and `epoll_wait` | 0.11 | 0.05 | 0.02 |
| User space, in which no function has a tenth | 0.28 | 0.71 | 0.24 |
| Routers: waking nodes; sleeping; user space | 0.13; 0.04; 0.08 | | 0.01; 0.02; 0.05 |
| Wake-ups a second: gateways; routers | 4,100; 2,500 | 140 | 870; 1,550 |

## Roofline

A C program wrote 60 bytes to random loopback sockets, in batches between sleeps. Its thread's CPU time, in µs, one run each:

| Sockets | Batch | Period, ms | Receiver | A sleep | `send` | `io_uring` with registered files, one call for each batch |
|---|---|---|---|---|---|---|
| 320 | 4 | 1 | Waits in `epoll` | 18.5 | 16.5 | 14.8 |
| 320 | 4 | 1 | Polls | 17.7 | 12.8 | 12.5 |
| 320 | 20 | 5 | Polls | 20.1 | 12.8 | 11.5 |
| 320 | 80 | 20 | Polls | 28.7 | 10.4 | 10.1 |
| 3,300 | 330 | 10 | Waits in `epoll` | 34.9 | 10.4 | 8.6 |
| 3,300 | 330 | 10 | Polls | 33.2 | 9.7 | 9.8 |

So a packet to a client costs 10 µs however it is submitted, and a read 3 µs. An empty wake-up costs 20 µs, and one of a node 50 to 80 µs, since it finds cold caches.

| Floor of the gateways, from packets alone | With a write for the result and one for `durable` | With one for both |
|---|---|---|
| `customer-slice` | 0.23 cores, of which views take 0.16 | 0.20 |
| `local-250` | 1.8 cores | 1.0 |
| A payment | 23 µs | 13 µs |

Only fewer packets and fewer wake-ups can gain much. Batched system calls gain 0 to 10% of the writes when the receiver polls, and container runtimes refuse `io_uring` by default, so
it would be a second write path. It was not built.

## The load generator's wake-ups

A worker polled its sockets only if it had 2,000 players, and since a change for resume times, four times as many workers run. So nearly none polled, and the gateways paid for an
interprocessor interrupt that no remote client causes. Workers now poll from 2,000 frames a second on. The gateways' time for waking them fell from 0.11 to 0.02 cores on `customer-slice`, and
from 0.49 to 0.06 with payments. **That is a correction of the measurement, and no gain of the engine.**

## Each change

A quiet 32-core machine, thin LTO, 8 s without faults, three alternating runs. `customer-slice` had 300,000 objects of 500 bytes, and ran beside the payments. The engine's cores exclude the game's 4.0.

| `customer-slice` | The engine's cores | Gateways and routers | Result p50, ms | Main number, ms | Kept |
|---|---|---|---|---|---|
| Before, with a polling generator | 2.88 / 2.77 / 2.66 | 1.21 / 1.20 / 1.12 | 5.4 | 34.1 / 32.8 / 32.7 | |
| Rings wake their reader through an `eventfd`, and not through the socket and its two tasks | 2.55 / 2.45 / 2.60 | 1.06 / 1.03 / 1.15 | 5.4 | 33.0 / 32.7 / 33.0 | yes |
| And the passes follow the rate of frames, and not the number of clients | 2.21 / 2.19 / 2.09 | 0.79 / 0.78 / 0.77 | 7.2 | 34.8 / 34.8 / 34.5 | yes |
| That, with `transport.linger_us = 2000` for 750 | 2.06 / 2.01 / 2.02 | 0.70 / 0.68 / 0.69 | 9.1 | 38.3 / 38.0 / 37.8 | no |
| That, with 3000, and passes of 4 ms for 2 | 1.89 / 1.92 / 1.87 | 0.60 / 0.61 / 0.60 | 11.5 | 42.1 / 42.0 / 42.4 | no |
| The third row, with a cut every 25 ms for 15 | 1.91 | 0.76 | 7.3 | 44.4 | no |
| The third row, with one router for two | 2.07 | 0.70 | 6.9 | 33.4 | no |

The longer periods each cost more of the main number than they save of the CPU time, and they are settings already. With one router, the loss of its machine makes every node connect directly.
The target of 1.3 cores is missed. What is left is 0.8 in the servers, 0.55 in gateways, 0.37 in stores, 0.23 in routers and 0.2 in managers.

| Payments at 50,000/s | µs for each | Of which gateways | Result p50, ms | p99 to `durable`, ms | Kept |
|---|---|---|---|---|---|
| Before, with a polling generator | 61 / 59 / 57 | 36 / 34 / 33 | 17 | 47.5 / 47.2 / 46.0 | |
| The new passes, which are as long at this rate | 57 / 56 / 52 | 34 / 32 / 30 | 17 | 46.8 / 46.3 / 45.2 | yes |
| And a result waits for its notice | 50 / 49 / 49 | 26 / 25 / 26 | 31 | 46.7 / 45.6 / 46.3 | yes |
| That, with a prefetch of each batch's actors in the server | 49 / 50 / 48 | 26 / 26 / 25 | 31 | 46.0 / 46.0 / 46.0 | no |
| The third row, with `gateway.max_linger_us = 4000` | 54 | 28 | 21 | 37.6 | no |

| Payments, before and after the kept changes | Cores | Result p50, ms | Median to `durable`, ms | p99, ms |
|---|---|---|---|---|
| 1,000/s, before | 0.84 / 0.79 / 0.78 | 16.3 | 24.8 / 24.4 / 24.1 | 40.4 / 40.2 / 39.5 |
| After | 1.07 / 1.09 / 1.02 | 1.5 | 13.5 / 13.7 / 13.3 | 22.4 / 23.0 / 22.2 |
| 125,000/s, before | 4.75 / 4.68 / 4.68 | 67 / 56 / 55 | 80 / 70 / 68 | 155 / 115 / 136 |
| After | 4.41 / 4.35 / 4.25 | 43 / 42 / 40 | 44 / 43 / 41 | 77 / 100 / 73 |

The old rule paced a gateway with 3,300 nearly idle clients at 10 ms, which was nearly half of the time to `durable`. Undoing that costs a quarter of a core.

`local-250` with 600,000 objects, one run each, went from 16.7 to 15.9 cores and from 170 to 156 ms. The first run had some steal time, and the gateways took 5.4 cores in both, so
no gain is shown. Its notices follow their results by 75 ms, so none is held. Its servers take 9.0 cores, of which the kernel has 1.0 and no function over 0.5; its routers take 0.7.

## Wrong guesses, and what was not built

- I expected a held result to save the 10 µs of its packet, and the gateway to near its floor of 13 µs. It saves 7: the rest of the 26 is the read, and cache misses spread over the sockets' tasks and the sessions.
- I expected the prefetch to save a tenth of the servers' time, since their profile is mostly cache misses. They took 0.82 / 0.83 / 0.81 cores for 0.85 / 0.81 / 0.82. The commit "Prefetch the actors of a batch of requests" has it.
- One event loop for a gateway and its router was not built. A busy router steps every 0.5 ms and a gateway now every 2 to 4 ms, so a shared loop would save at most the gateway's 500 wake-ups a second, or 0.03 cores.
  Every routed message would wait for the gateway's writes, which take 1 ms for each hundred views.
- Holding a result or a notice for the next view would merge few packets: with ten views a second, a wait of 20 ms meets one in five.

## One loop for all sockets

A later profile of payments, on a busy host, gave the gateways 0.76 of 1.62 cores in user space and the generator 1.52 of 2.93. About a quarter of the gateways' part was each
socket's task, the runtime's readiness record and the library's buffers. The C program, now with a reader, showed the floor at 3,000 sockets on that host: 11 µs for a write, and
7 for a read with its acknowledgement. CUBIC and Reno changed neither, nor did the minimum retransmission timeout. Delaying the acknowledgement saved no packet at ten frames a second.

Now one task reads all sockets from a poller of its own into one buffer, and a socket's task wakes only for a backlog, a timeout or the end. The generator uses the same streams.
The frames of a poll are encoded first and then written, by up to four threads if there are hundreds. The state machine prefetches the connections of a batch, and frequent frames are parsed once.

A quiet 32-core machine, thin LTO, three alternating runs of 5 to 8 s. **These changes were timed only together,** and the newer commit also had 40 minutes of work on other roles.
No run at 50,000/s or of `customer-slice` has series long enough for a second thread.

| | Before | After |
|---|---|---|
| Gateways, µs for each payment at 50,000/s | 26.6 / 27.6 / 28.8 | 24.4 / 26.4 / 22.0 |
| Generator, the same | 51 / 53 / 56 | 41 / 47 / 40 |
| Gateways and routers on `customer-slice` with small objects, cores | 0.66 / 0.76 / 0.77 | 0.73 / 0.78 / 0.72 |
| Generator, the same | 0.41 / 0.47 / 0.47 | 0.35 / 0.38 / 0.35 |
| A chat line to 40,000 players, p50 / p99 in ms | 48 / 88, on an earlier day | 29 / 54, 28 / 49, 28 / 49 |
| Gateways at 200,000 payments/s, µs for each | | 20.6 / 18.6 |
| The same at 250,000/s | | 17.0 / 15.2 / 16.3 |

- I expected 19 µs for a payment, and got 24. I have no profile of the new code, so I cannot say what the prefetch gains, or whether it gains anything.
- `customer-slice` gained nothing: it reads one frame for each seven that it writes, and its writes and wake-ups are unchanged. `local-250` was not run.
- The generator is a fifth cheaper, and not several times. Its own floor is 18 µs for a payment, and a step of 0.5 ms with one or two actions starts with cold caches.
  Between hosts a step now takes 2 ms, and a gateway that sends views is pinged after a second and not after 200 ms. Neither was timed.
- On real hosts, 480 players took 0.16 cores of the old generator, and their 13,000 packets a second took 0.20 in the tunnel. Half of those packets are acknowledgements.
  Sharing one connection among players would remove most of them, and with them the gateways' real cost, so it was not built.
- A gateway's time for each payment falls at high rates, since a pass then finds several of one client. The servers limit the rate: at 250,000/s each took 0.97 cores.

## How long a gateway waits

A busy gateway trades latency for CPU time in two ways, and
`gateway.max_linger_us = 0` turns both off.

| The gateway | For how long | At most |
|---|---|---|
| Sleeps between passes over its sockets | 0.8 ms for each 1,000 frames a second that it sends beyond the first 1,000 | 6 µs for each client, and `gateway.max_linger_us` |
| Holds a small result until its client gets another frame, normally its `durable` | 2 ms for each 1,000 results a second, but only while `durable` has been following within that time | 20 µs for each client, and ten times `gateway.max_linger_us` |

With a snapshot every 15 ms, results are held from about 7,000 a second on each gateway. No `durable` is ever held.

A series of 512 writes or more, such as a chat line to all clients, is shared among up to four threads. A gateway uses no more of them than its
share of the host's cores, and leaves one core for each server.
