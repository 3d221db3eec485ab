# Scaling with relays

These runs predate the routers and the 15 ms interval. They have not been repeated.

## From 8 to 1,000 servers

Each server has the load of one in `local-1000`: 16 players, 32 actions/s and 1,000 messages/s, with 500 objects.
All nodes share one idle 32-core AMD EPYC virtual machine. Each size ran three times for 10 s, without faults, at
`9631be5`; the three smallest ran side by side.

![The main number, and the managers' CPU time and traffic, on logarithmic axes](scaling.svg)

The main number leaves out rollbacks.

| Servers | Valid runs | Main number, ms | Managers' CPU time per snapshot, ms | Managers' traffic per snapshot, kB | Snapshots/s | Cores |
|---|---|---|---|---|---|---|
| 8 | 3 of 3 | 76 / 78 / 77 | 4.7 | 1.9 | 14.3 | 0.5 |
| 32 | 3 of 3 | 92 / 93 / 93 | 6.7 | 8 | 14.4 | 2 |
| 128 | 3 of 3 | 123 / 125 / 124 | 14.4 | 38.3 | 14.3 | 6.2 |
| 250 | 3 of 3 | 138 / 139 / 139 | 24.3 | 87.2 | 14.1 | 10.4 |
| 1000 | 3 of 3 | 620 / 563 / 600 | 56.5 | 378.3 | 4.9 | 21.4 |

CPU time is that of all four managers, their heartbeats and the benchmark's status requests included. Traffic is
the simulator's count of encoded messages at a 70 ms interval, without framing and TLS.

From 128 to 1,000 servers, the managers' CPU time for each server falls from 113 to 57 µs, and their traffic for each rises
from 300 to 380 bytes. At 1,000 servers the nodes take two thirds of the machine, largely in the fixed cost of waking 1,250
processes. That commit cut every 200 ms there, and every 70 ms at 250 servers.

## The hosts of relays, among 250

| A host without a server | Cores: the node; the whole host | Memory | Network, sent | Provide |
|---|---|---|---|---|
| A relay, one of 22 | 0.3; 1.9 | 0.1 GB | 25 MB/s in 7,800 packets/s | 4 cores |
| A relay and the leader of 250 servers | 0.25 each; 2.2 | 0.3 GB | 30 MB/s in 10,300 packets/s | 4 cores |

With 250 small servers on 32 hosts, each with 8 servers, a relay and 1,250 players, a host used 2.6 of its 4 cores, and the leader's 2.9.
