# Scaling

The problem: there was budget for one run on 1,000 one-core machines, and nothing above 64 had run with routers.
So I read every path that touches all nodes, and gave the simulator shared cores, handshakes, the measured CPU time of the
real code, and faults. [docs/scaling.md](../../docs/scaling.md) has the results. Every figure is one run on a machine with a load of 50 to 200,
which inflates CPU times. The factor of 0.6 that offsets this is a guess.

## What broke at 1,000 machines

The code as it was did not create the world. In 10.5 simulated seconds two leaders were elected and deposed.
The first three repairs went in together, and the world was then created after 0.6 s.

| Fault | Found by | Repair |
|---|---|---|
| A router pinged every router to which it had no route. At a start that is a full mesh, and a host that pauses is dialed by all. | Reading | Only neighbors are pinged. A detour takes a third link of the grid. |
| A new leader sent direct copies to all 3,000 nodes, and gateways to all six managers. | Reading | Nodes take turns, 34 for each core and heartbeat. Requests for keys follow the same turns. |
| Placements were never multicast, because a directive came between each two copies. The simulator sorts sends, which hid it. | Reading | All copies are consecutive, and the ports turn them into differences. |
| A report waited for two lingers of 50 ms. The seal then missed the marker timeout, so servers sent their counts to the leader, and stores acknowledged most writes. | Simulator | See below. |
| After a partition of ten machines ended, none had rejoined 5 s later. The probes backed off before all 990 links had had one. | Simulator | The backoff starts after the first pass. |
| A change of the topology replaced each port, which then dropped the next difference. | Reading | The new port inherits the last placement. |
| Each `up` asked for three statuses at once, and every store for one when a standby was added. The leader answers 16 a second. | Reading | Random delays, one request fewer, and `up --no-wait`. |

Reports now wait a quarter of the linger, the marker timeout is at least three intervals, and stores hear of each completion if those are
50 ms apart or more. These were not measured apart, and the later run also has message tags, so only the counts compare well.

| 1,000 messages/s for each server | Before | After |
|---|---|---|
| Median round; longest wait, ms | 247; 406 | 152; 222 |
| For each server and snapshot: statuses; their bytes | 2.95; 888 | 1.06; 195 |
| Totals from the leader | 0.8 | 0 |
| Writes and their acknowledgements | 35 | 13 |
| Acknowledgements of batches | 32 | 4 |

## A restarted leader on 980 real machines

Only the leader's process was killed, and its supervisor restarted it after 50 ms. Two seconds later the successor rolled back, because the
server on the old leader's host had not reported. In its first 2.3 s the new process used 2.66 s of CPU time, where a follower uses 0.06 s.
In that 5 s sample its host received 48,600 packets instead of 23,200, which is 8.6 more for each node, and retransmitted 6,497 segments
instead of 7. The election took 440 ms, as it does without a refusal. So every node connected at once. That this stalled
the server's traffic is an inference: there is no packet trace, and the run has not been repeated with the repairs.

| Fault | Repair |
|---|---|
| Every link dialed again as soon as it closed, to provoke a refusal. Since the key exchange, each of 2,940 nodes has a link to each manager. | Only managers and tools probe a manager. Nobody else used that refusal. |
| The restarted manager asked for a key share on each routed status that it could not verify, outside the turns. That alone would also connect it to every node. | It asks 34 nodes in a heartbeat period. |
| With hundreds of nodes silent, a turn for a direct copy could come after the failure timeout. This was found by reading: in the run only one server was silent. | A node is lost only when this leader's own count of its silence covers a turn and an answer. Inherited silence does not count toward that. |
| A partition of one rack silenced one server 430 ms after the first. A rollback covered 300 ms, so a second followed 438 ms later. | A rollback waits for a server that fell silent within half a timeout of the first. |
| Three leaders resigned in 1.6 s as the load began, two of them 0.5 and 0.8 s after their election. Three late self-tests in a row take about 0.3 s, so that rule alone would not have prevented it. | A new leader starts no self-test until every node has had a turn. |

- The probes of a self-test are direct, so lingers do not distort them. But lingers of 50 ms can keep the median lag above the tolerance, and
  the tests then never stop. The first leader can still resign in a burst of connections.
- Health assumes one core for the turns, since a manager does not know its count. With four it waits longer than necessary.
- The simulator missed the first two faults: its `kill-leader` never restarts the process, and it has no links that dial on a close.
- The removed server was admitted after 10.6 s. Admission probes its links to all 979 members, 64 at a time; I did not find out whether that explains it.

## Where differences are computed

| Option | Verdict |
|---|---|
| In the leader and in each role's state machine | Three more handlers, and the checkers and the router would have to follow. Not built. |
| In the ports, with a checksum of the result | Built. No state machine changed, and a lost difference is repaired as a lost placement is. |
| In the Raft log and the stores' copies too | It changes stored formats, for a cost that is linear for each node. Not built. |

## Wrong guesses

- I expected the leader's reviews, failover planning and the balancer to matter. Its longest step was 40 ms, in the run that lost a rack.
  The scan of channels and the review of links were no longer quadratic.
- The first model showed the leader at 0.96 cores. It charged a busy thread for each poll that it postponed, which postponed it again.
  The "before" column has that error.
- The simulator did not apply the interval that follows the cluster's size, and cut every 23 ms. Machines were then 59% busy.
- A leader that was killed 5 s after the start had no working successor 1.6 s later, since half of the keys were not exchanged yet. That is the
  price of the turns, in a manager's first 10 s. With all keys the pause is 214 ms.

## Not measured

`local-1000` with routers has no result. In one attempt, compilers had about three quarters of the machine, and the players could not log in.
A second, with 32 s of play, began at a load of 32 and had not ended after 130 s. Whether it works on an idle machine is unknown.

## From 8 to 1,000 servers, with relays

These runs predate the routers and the 15 ms interval. They have not been repeated.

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

## Large clusters in the simulator

Each machine has one server and one core, except that those of the managers have four cores.

```sh
target/release/worldcut-sim scale --servers 1000 --servers-per-machine 1 --cores 1 --manager-cores 4 \
    --messages-per-s 400 --cpu-factor 0.6 --event drain --duration-ms 2500
```

| `--event` | Median round, ms | Longest wait for `durable`, ms | Leader's cores | Leader's longest step, ms | Median machine's cores |
|---|---|---|---|---|---|
| None | 149 | 218 | 0.40 | 8 | 0.28 |
| `drain` | 150 | 325 | 0.39 | 14 | 0.28 |
| `kill-leader` | 149 | 361 | | 11 | 0.27 |
| `lose-leader`, with its machine | 148 | 2,362 | | 15 | 0.23 |
| `partition-rack`: ten machines, which return | 156 | 2,310 | 0.52 | 39 | 0.25 |

## Costs of one node that grow with the cluster

These costs of one node grow with the cluster:

| Cost | When |
|---|---|
| A whole placement | When a node starts, when the topology changes, and once for each leader. Other changes travel as differences. Each change still goes whole into the Raft log, and most into each store's copy. |
| A placement in memory, and 68 bytes for each peer of a server | Always. Scans visit only peers with unacknowledged batches. |
| A marker's count and bit for each server | In each router, for each snapshot. |
| An idle connection from each manager to each node | Always. |
| A status of every node | For each `status`. The leader answers 16 a second at 3,000 nodes, so start a large cluster with [`up --no-wait`](../../docs/cli.md#up). |
| The leader's list of every silent pair of servers | Only when it bans a server for a broken link. |

## The model of `scale`

`worldcut-sim scale` runs the real state machines and routers. A thread pays 60 µs for each socket read or write, and the CPU time that
its code takes in the simulator, times `--cpu-factor`. A new connection costs each end 1 ms. The threads of a machine share its cores,
and a link takes 1 ms on average. `--tick-cpu-ms`, `--indivisible` and `--slow-packet-fraction` add game logic and late packets. There are no clients or TCP acknowledgements, and the world is nearly empty, so loading a
shard takes no time. Each row is one run, on a busy AMD EPYC virtual machine.

Each machine has 8 servers and 8 cores. [The journal](scaling.md#large-clusters-in-the-simulator) has runs with `--event`, which adds a drain or a failure.

The run with 10,000 servers took 40 GB and 10 minutes.

## From 250 to 10,000 servers in the simulator

`worldcut-sim scale` runs the real state machines and routers on a [model of hosts and links](#the-model-of-scale), without clients
and with a nearly empty world. `--cpu-factor` scales CPU time, `--tick-cpu-ms` and `--indivisible` add game logic, `--slow-packet-fraction` late packets, and `--event` a drain or a failure.
Each row is one run on a busy AMD EPYC virtual machine, with 8 servers and 8 cores for each simulated machine.

```sh
target/release/worldcut-sim scale --servers 4000 --shards-per-server 1 --messages-per-s 100 --cpu-factor 0.6 --duration-ms 1200
```

| Servers | Interval, ms | Median round, ms | Longest wait for `durable`, ms | Leader's cores | Router's cores: median, busiest |
|---|---|---|---|---|---|
| 250 | 15 | 33 | 58 | 0.29 | 0.47, 0.81 |
| 1,000 | 60 | 38 | 100 | 0.24 | 0.30, 0.64 |
| 2,000 | 120 | 48 | 170 | 0.37 | 0.31, 0.72 |
| 4,000 | 150 | 70 | 229 | 0.50 | 0.36, 0.79 |
| 10,000 | About 250 | 508 | 774 | 0.99 | 0.49, 0.97 |

Only the row for 4,000 servers has the leader's [indexed tables](server-cost.md#the-leader); it is the median of three runs.
At 10,000 servers the leader and the busiest router are saturated. That run completed four snapshots.

## Rehearsing 100,000 players

[docs/scaling.md](../../docs/scaling.md#100000-players) has the commands and figures. Neither rehearsal found a fault, so no code changed for them.

- **The slice has 15 servers on 12 machines.** The load after the losses decides validity. In the whole workload 236 servers share 1,800 shards, so the busiest has 8 for its initial 5.
  With 12 servers, one on each machine, that would be 9. With 15 it is 8 too, although the lost rack then has only four of them.
- **The slice's windows** had a p99 of 38 to 44 ms before the zone's loss, 2,035 with it, then 144, 46 and four times 40. Every object was resident again after 6.1 s.
  The nodes took 10.45 cores and 21.7 GB, and sent 62.6 MB/s between racks. Six simulator processes ran beside its first 150 s.
- **In the simulator the events are 1 s apart,** so the killed store has no successor when the zone is lost. The longest pauses were 180 ms for the drain, and 51 for the kill.
- **The simulated routers are saturated:** 0.98 cores, and 0.68 with 1,000 messages a second for each server. Links to other hosts get an eighth of the host's cores, which on 8 cores is
  the router's whole thread. The median round rose only from 44 to 59 ms. The model also charges a socket's price for local links, which are rings. A cap on that share needs real hosts to judge, and was not built.
- **The leader's longest step was 232 ms** with the zone's loss, all of it the model's 60 µs for each direct message. From reading, those are the probes of each new owner's stores, and
  half of them repeat an echo to the same store. A real link joins such messages in one write, so I left them.
