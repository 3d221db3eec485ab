# Routers on a grid

## Problem

With relays, a message between hosts crossed the network three times, an action made four such trips, and a round waited for the slowest
host three times. On 64 hosts the main number was about 200 ms, and the median result took 52 ms.

## Roofline

On these hosts a crossing takes about 2 ms under load. An action needs two trips of two crossings and the client's round trip: 12 ms, and
about 7 ms of lingers. A round needs two crossings each for the cut, the markers, the reports, Raft and the completion, and one for the write:
22 ms, and two syncs. With half of a 15 ms interval, the median cannot fall below about 50 ms.

## Design choices

| Choice | Reason |
|---|---|
| No attachment state. The last router that a message reaches connects to the node if that node's router is down. | Advertisements would have to cross the grid. This also replaced the relays' detours. |
| Grid positions follow the topology, not the membership. | A failure would otherwise change every link, and add handshakes to the rollback. Markers skip hosts without shards. |
| Markers are optional, and the leader computes overdue totals. | A lost router or two views of the grid then cost only time, and direct clusters use the same path. |
| Unix sockets after a TLS handshake. | Local links get the same authentication as all others. Tokio's stream would wake on each read of its peer, so it is not used. |

## Measurements

`local-250` with 300,000 or 600,000 objects, on 64 virtual machines of 4 cores, for 20 or 30 s. Each figure is one run's main number and median, in ms.
Blank rows separate sets of machines. The first two sets kept their data on a loop device, which the third showed to cost about 13 ms.

| Variant | Main number | Median | Packets/s at the leader's host, thousands |
|---|---|---|---|
| Relays (0d98a56) | 211 | 126 | 38 |
| Grid, one route | 228 | 120 | 39 |
| Both routes for every small frame (4ec82f1, removed in fda195e) | 164 | 97 | 53 |
| One replica group for each machine | 128 | 78 | 29 |
| Linger 5 ms, interval 30 ms | 479 (other windows 152) | 90 | 37 |
| | | | |
| Grid, one route | 177, 206 | 109, 105 | 40, 39 |
| Reports to the leader wait for the linger | 144, 211 | 91, 102 | 34, 31 |
| That, and both routes for the round's frames | 208, 276 | 111, 116 | 31, 31 |
| That, and markers sent to each router without summing | 195, 243 | 101, 122 | 33, 29 |
| Steps of 1.5 ms for 0.5 | 164, 256 | 90, 118 | 25, 35 |
| One replica group for each machine | 207 | 100 | 38 |
| | | | |
| Reports wait; loop device | 190 | 97 | 34 |
| That, with a linger of 8 ms and an interval of 25 | 226 | 105 | 26 |
| Reports wait; root disk | 149 | 84 | 34 |
| Reports wait; data in memory | 280 (other window 130) | 81 | 36 |
| Relays; root disk | 191 | 127 | 49 |

The packet counts are TCP segments received, and include the tunnel's own. Runs with equal settings differ as much as most variants do, and follow the
steal time of the worst few hosts, which was 0.5 to 1.4 cores. So the comparisons are weak.

- **Both routes** won their one run against one route on the first set, and lost both runs of the narrower variant on the second. They add a fifth to a
  median host's packets, and hosts are short of CPU time at peak load. One route with switching stays.
- **Reports wait for the linger,** because that reliably takes a sixth of the packets off the busiest host.
- **Shared memory** won against Unix sockets on one machine ([local-links.md](local-links.md)).

Three alternating pairs of 30 s, on a quiet set, then gave 166, 141 and 130 ms for 52979da, and 247, 165 and 170 for the relays.

## Each step alone

Separate runs differed too much, so a scratch build read its switches from a file, and a script changed them on every host for each 10 s
window of one run, forwards and then backwards. Each cell is one window's median and p99 to `durable`, in ms. Affinity was not timed this way.

| `local-250` on 64 hosts of 4 cores | Windows | Idle cores |
|---|---|---|
| Defaults: linger 3.4 ms, interval 15 ms, the kernel's BBR | 94/140, 101/153 | 1.67 |
| CUBIC, as in all rows below | 96/150, 94/135 | 1.66 |
| Without markers: the leader sums the counts | 107/222, 101/143 | 1.62 |
| Without store reports: servers wait for acknowledgements | 107/161, 108/180 | 1.60 |
| Interval 25 ms | 95/217, 94/134 | 1.69 |
| Linger 6 ms | 97/140, 98/145 | 1.76 |
| That, and reports sent at once | 92/136, 96/139 | 1.75 |
| Router steps and gateway passes of 1 ms | 98/140, 103/146 | 1.63 |

So markers gain about 9 ms, and store reports about 12. Every period sits on a flat optimum.

| A quarter of `peak-250` on 16 such hosts, without events | Windows |
|---|---|
| Defaults: linger 1.4 ms | 116/191, 120/201 |
| A host's four servers tick evenly apart, not within 12 ms | 122/209, 118/271 |
| Gateways pace view frames at 12,000 a second | 118/209, 121/182 |
| A time slice of 10 ms for servers, so that kernel threads preempt them | 114/172, 120/188 |
| Those three | 114/179, 119/181 |
| And a linger of 3.4 ms | 107/162, 113/183 |
| Or a fixed interval of 15 ms, for the 23 that the leader chose | 129/194, 122/189 |
| Or no commit delay | 125/200, 124/196 |

In a second run, letting unchanged view frames wait for the client's next write saved 5% of the packets, and -1 to 8 ms of the median.
None of these scheduling changes was kept: their gains are about the noise between windows, and each is another mechanism.

| 100 hosts, 94 with one core; half of `growth`'s rates, no balancing | Windows | Idle cores |
|---|---|---|
| Linger 17 ms, and the interval that the leader chose | 306/569, 302/535 | 0.21 |
| Interval 80 ms | 249/432, 235/426 | 0.38 |
| Interval 80, linger 40 | 257/454, 270/493 | 0.47 |
| Interval 45, linger 45: one packet for each link and round | 290/485, 296/1,205 | 0.38 |
| Interval 120, linger 30, steps of 4 ms | 266/494, 268/503 | 0.51 |
| The first row with one replica group for each machine | 220/420, 234/446 | 0.33 |

Such hosts were three quarters busy at a quarter of the load, so the fixed cost of a round was the limit. The model had counted four writes
for each server. A marker also forces a write on every link, a lone server writes to four groups, and TCP acknowledges each of those apart.
The model now counts them, which gives 52 ms there, and 21 on the 64 hosts. That change was not timed alone. Four groups stay, for the speed of a failover.

## Wrong guesses

- I expected the first run to halve the main number, and it was no better than the relays. The result latency had fallen from 51 to 21 ms, but the round had grown.
  The trace then showed the loop device's syncs, which a 15 ms interval multiplies.
- A store's main thread at 0.4 cores looked like a cost that grows with unmerged layers. It was the benchmark's own recount.
- I suspected BBR, whose window falls to four packets every 10 s and was seen doing so on a router's link. CUBIC changed nothing measurable.
- I suspected bursts of view frames in the tunnel's queue. Pacing them changed nothing.

## What limits it now

An action and its snapshot cross the network 15 times, at about 3.5 ms each under load. For the median server, the cut and its report take 16 ms,
the seal 20, the write 10 and the commit 8.

The slowest 1% are set by the slowest hosts. A system-wide profile at 1 kHz shows why: on the hosts that the trace names, all four virtual
processors stop together for 8 to 14 ms, at multiples of 100 ms. That is the signature of a CPU quota around the virtual machine, which
also pays for its network. Each step that waits for all hosts then meets such a stall. Only less CPU time helps, and at peak load 70% of a host's packets are its clients'.

## The grid and its write periods

Routers form a nearly square grid in rack order, with links along rows and columns. Up to 12 form one row. A message goes along the
sender's row and then down the receiver's column, so it crosses the network at most twice, and every host forwards an equal share. Routers
measure their links every 100 ms, and take another route when that is twice as fast. A host without shards forwards only what has no other route.
Routers also add up the servers' batch counts in
[markers](../../ARCHITECTURE.md#one-snapshot), and send one copy of a directive, or of the difference between two placements, over each link.

One cost model sets how often a router writes: a write costs 120 µs, and each kind of link may use an eighth of the host's cores.

| Host | To another host: the *linger* | To a local server |
|---|---|---|
| One of 64, with 4 cores and 4 servers | 3.4 ms | 1.4 ms |
| One of 250, with 2 cores and 1 server | 14 ms | 1.4 ms |
| The only one, with 32 cores and 250 servers | | 9.6 ms |

An idle link, a marker, and a message from the leader do not wait. One for the leader waits a quarter of a long linger. The grid and the periods follow the topology as it grows.

## The reaction to each failure

| Event | Reaction |
|---|---|
| A connection closes | It is dialed again at once. A refusal tells the node that the peer's process has exited. |
| A peer is down | It is dialed every 50 ms while there is something to send. Each failure empties the queue. |
| A manager restarts | Only managers and tools dial it at once. Its connections to the other nodes return in turns, within 10 s. |
| A packet is lost | TCP retransmits it after a timeout whose minimum is 30 ms on Linux 6.15 and later, and otherwise 200 ms. |
| Data is unacknowledged for 1.5 s | The connection is reset and dialed again (Linux only). |
| A path drops only large packets | After such a reset, new connections to that host use segments of 1,024 bytes in both directions, unless dialing fails too. If the path drops even those, the [probes](../../docs/manager.md#probes) fail as well, and it counts as a partition. |
| A router exits, or misses three 100 ms heartbeats | Its nodes send through other routers, and its neighbors connect to those nodes directly. The nodes return when it has answered for 500 ms. Totals come from the leader meanwhile, and nothing rolls back. |
| A node and its router do not hear each other, in either direction | A neighbor of the router delivers its messages. If there is none, the node and its peers connect directly after about a second. |
| A router that several machines share stalls for 200 ms three times in 30 s | It is bypassed as if it had exited, while all its neighbors answer and have had no such stall. |
| The only router does so | Nodes connect directly, if the cluster has at most 24 servers. A larger one has a single router only with `transport.relay_count = 1`, and waits for it. |
| A router's steps end late | It reports that delay to its servers, which [limit their work](../../docs/guarantees.md#overload). |
| Two routers cannot reach each other | They use the other forwarder, or a third router of their row or column. If one reaches no router at all, its nodes connect directly to the others' after about a second. |
| No forwarder connects two hosts, as when a link between two racks is broken | Messages take a third link of the grid, through a neighbor that reports a route. |
| A node and the leader do not hear each other through routers for 500 ms or a quarter of the failure timeout, in either direction | They also send directly, so a router's fault is never blamed on a server. If more than 34 nodes for each core need that, they take turns. |
| Every router refuses connections, or none answers for 10 s | Nodes connect directly until one answers. Start gateways before servers to avoid this. If that would take over 65,536 sockets on a host, as with more than 256 servers on one, they keep trying the routers instead; snapshots wait for one, and nothing rolls back. |

## Batches that no marker flushed

On 63 hosts the seal was the longest step of a round: 33 to 43 ms of 70 to 80. A marker is urgent and flushes its link, so I had taken the seal to be
independent of the linger. That holds only for batches on the marker's own route, and a round waits for the last batch of 62,000 pairs of hosts.

`worldcut-sim scale --servers 250 --servers-per-machine 1 --cores 2 --cpu-factor 0 --packet-cost-us 20`, with links of 1 ms and a linger of 14.4 ms. A run repeats exactly.
Times are medians in ms from the leader's announcement, and each row includes the kept ones above it. The first row is from a build half an hour older.

| Change | Last cut | Last seal | Median seal, from the server's own cut | Round | Routed packets that a host receives in a round: median, busiest | Kept |
|---|---|---|---|---|---|---|
| None | | | 16.8 | 52.6 | | |
| Where a row has no owner in a column, markers go column first, as the batches do | 8.5 | 28.3 | 13.4 | 52.2 | 83, 173 | yes |
| Another route must also gain two lingers | 8.6 | 18.3 | 10.9 | 42.3 | 80, 146 | yes |
| Steps of 0.9 ms for 1.8 | 6.3 | 14.3 | 8.2 | 36.7 | 83, 149 | yes |
| Reports wait 2 ms for 4 | 6.5 | 14.3 | 8.3 | 34.8 | 82, 214 | no |
| The fourth row with a linger of 17.3 ms | 6.4 | 14.2 | 8.3 | 36.9 | 65, 150 | no |
| The fourth row with one of 21.6 ms | 6.1 | 14.1 | 8.2 | 36.6 | 64, 147 | no |

- I expected the short last row to be the whole cause. Fixing it gained nothing for the round, since route switches hid it: pings wait for lingers too, so equal links
  differ by 28 ms, and some pair always switched by chance. I did not measure the second change without the first.
- My first design for the short row was a new frame that flushes a forwarder's links. Unsummed markers cost the same packets, and save a hop.
- Waking a router only for urgent frames would gain about as much as the shorter step. It needs a second poller for one socket and the rings, and was not built.
  The simulator charges nothing for an empty step; at 25 µs, the 555 further ones a second cost 0.014 cores.
- A longer linger delays the game's messages, and `transport.linger_us` already sets it. Shorter reports load the leader's column.

A host of that cluster, in a round of 32 ms. The clients' rows follow from the workload, and the shares of TCP's acknowledgements are from six real hosts.

| Packets | Received | Sent |
|---|---|---|
| Routers' 30 links: batches, markers, directives, statuses and pings share them | 83 | 83 |
| TCP's acknowledgements on those, about one for four | 20 | 20 |
| Parts, and one acknowledgement for two | 15 | 15 |
| 160 clients: actions; views, results and notices | 10 | 72 |
| The clients' acknowledgements, one for each frame | 72 | |

The router takes 36 steps. Pings and statuses cause no packet of their own, except toward the leader. None of the changes has been timed alone on real hosts.

## Vacant hosts that still forwarded

The customer's world on 125 unselected hosts, with the changes above, had seals of 82 to 127 ms, although the most awaited owner was only 25 to 35 ms late. Two to eight slow hosts
were on probation throughout. A pair of hosts has two forwarders, so any two vacant hosts in different rows and columns are the only ones of some pair, and with a short last row one
is enough. Every seal therefore still waited for the hosts that probation had emptied, and the trace, which names only owners, could not show it.

Such a pair now takes three links through hosts with shards. The test `no_batch_or_marker_waits_for_slow_hosts_without_shards` reproduces the wait. I inferred its share of
those seals from the code and the traces, and did not measure it. A healthy host without shards, such as the leader's, is avoided too, which can add a crossing to each round.
The simulated round of 250 healthy hosts stayed at 36.7 ms.

That is not the whole cause. Trials of 20 s on those hosts, one run each, had seals of 48 to 71 ms with the changes of the last section and 52 ms without them. Each had other
hosts with heavy steal time, so they show no gain. A slow owner still delays a round at its cut, as the forwarder of its row's markers, and at its seal.

## Routes and lingers

Routers form a nearly square grid in rack order. A message goes along the sender's row and then down the receiver's column, so it
crosses the network twice, or three times to avoid hosts without shards, which may be slow. Routers measure their links every 100 ms, and take another route if that is twice as fast and gains two lingers. They also add up the servers' batch counts in
[markers](../../ARCHITECTURE.md#one-snapshot), which take the same routes as the batches.

A router collects messages for a busy link, so that its writes use at most an eighth of the host's cores. That time, the *linger*, is 3.4 ms on 64 hosts
with 4 cores, and 14 ms on 250 hosts with 2. An idle link, a marker, and a message from the leader do not wait.
