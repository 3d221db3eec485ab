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
