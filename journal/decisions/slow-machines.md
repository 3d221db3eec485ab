# Leaving a slow machine

## Problem

A cut waits for every server that has shards. On 64 machines, one host that sent 150 ms late put everyone's p99 to `durable` at
0.9 to 1.6 s for as long as it lasted, and one that lost 15% of its packets at 1.2 to 3.4 s. A server that crashed whenever it
had shards was refilled a second after each restart: 10 rollbacks in 40 s.

[Steal time](leaving-slow-hosts.md) was added later as a quicker signal, and changed which machine yields at the limit.

## The signal

| Option | Result |
|---|---|
| Lateness in the snapshot trace | Not built. A slow host delays every seal, only complete snapshots count, and an emptied machine has no entry, so nothing would say when it may return. |
| The time to acknowledge a cut | Not built. Servers no longer send a status at the cut, and an idle world has no cuts. |
| **A timestamp in each directive, echoed in each status** | Chosen. It adds no message, covers both directions, and works without shards. |

Three cases need more than that round trip:

- **A slow leader** sees every other machine late. Resigning on that alone would rotate the leadership under any overload, so two
  probes compare its own link with a link between two other machines. One test was not enough: with three of five machines slow,
  a healthy pair of witnesses blamed the leader. Three in a row must agree; three of five happened by chance on a starved host.
- **Lost messages** show as gaps in the statuses' sequence numbers. A late status fills its gap, so reordering does not count.
- **Lost packets** are mostly repaired by TCP within a round trip. Gateways report their retransmission rate.

The first version (`4ac5967`, replaced in `5486698`) had two moving averages of "is late", over 5 s and 30 s, a third limit for recovery, and a penalty for a lost status. One
average over 20 s and a hold time of 150 ms replace them. That made 100 one-core hosts with steal time start a probation every 4 s, so a machine must
now also cause a third of all lateness. That rule has run only in the simulator.

## The remedy

A probation is a catalog entry that makes a server unassignable, so the balancer, failover and splitter needed no new rule, and a new
leader does not refill the machine. Crashes need no state of their own: the catalog's rollbacks already name the lost servers.

Load that makes a server late moves with its shards. A limit on busy time would miss load on the network or the allocator, so the leader
watches the moved shards instead: their new owner is excused until it has been punctual with them, or the old one is late without them.
The first version forgot the shard when it moved home after the probation, and then emptied the server that it had just left.

## The first version, on one host

Real processes: 9 machines and 27 servers on one host, 4,000 players, 3,000 actions/s, 200,000 objects, the dev profile. The host's load
average was 35 to 75 on 32 cores, and undisturbed windows were at 30 to 230 ms. One run each; no rollback in any.

| Fault | Emptied after, s | p99 to `durable` in the first 10 s, ms | In the next 10 s |
|---|---|---|---|
| A machine sends 150 ms late | 2.5 | 653 | 45 |
| The leader's machine does | 4, then 3 | 1,001, then 1,116 | 83, 122 |
| A machine receives 150 ms late | 2.5 | 740 | 378, not traced |
| A machine loses 15% of its messages | 4, then 3 | 2,120, then 1,040 | 67, 202 |
| The leader's machine does | 4 | 1,419 | 151 |
| One late and one lossy machine at once | 3.5 | 1,114 | 100 |
| A server runs 30 ms in each 1.5 s | 7.5, 4.5 | 2,673, 2,759 | 29, 67 |
| A machine stops 400 ms in each 2 s | 22 | 503 | 441 |

- The handoff of about 50 shards took 1.0 to 1.3 s from a late machine, and 0.15 s between two stalls. So it is bound by round trips, not bytes.
- A lost batch waited 350 ms for each retransmission, and a snapshot for the longest of many such chains. Receivers now report gaps.
  That is the change between the two figures for loss.
- A new leader waited 1 s before it trusted any target's uptime. Removing that shortened the evacuation, but did not lower the p99.
- A lost `MsgTimeoutNow` blocked proposals for 400 ms and delayed the transfer by 2 s. It is now repeated; the gain was not measured.
- A server that was killed whenever it had shards caused rollbacks at 0.2, 2.5 and 13.4 s of 40.

## What still waited for an emptied host

On 64 machines of 4 cores, with steady windows of 230 to 275 ms, a late host cost 695, 305 and 318 ms, and a lossy one 602, 571, 493 and, after its loss
had ended, 834. I suspected its clients, its store and the markers. The logs and the trace showed other causes:

| Finding | Change |
|---|---|
| The seals of the lossy host's column were up to 456 ms late, so routes had kept returning to it. | A host without shards forwards only what has no other route. Routers have the placement, so it needs no message. |
| Its probation ended 4 s after its loss, not 20. The host's retransmission counters include acknowledgements and other programs. | A gateway reads `TCP_INFO` of its own links. |
| The 834 had the handoff back to the late host: a paced preload of 15 s, and then 415 epochs of layers to load while cuts stood still. | Further preload passes, as in a live migration. |
| 305 and 318 were no worse than the 314 after the delay had ended. | None |

A late leader took its own delay for saturation, and raised the cut interval to 300 ms. It then committed its own probation through its slow link before it
resigned. Queue delay now counts only after a second, and the leader resigns at once. Together that took the first window from 790–850 ms to 650–660 in the simulator, on 16 machines.

These changes ran together, once, on 16 machines of 4 cores with a quarter of the same load, so their gains are not known apart:

| Fault | p99 to `durable` in each window of 10 s, ms | In the window after it |
|---|---|---|
| None | 196, 200, 228 | |
| The leader's machine sends 150 ms late | **892**, 234, **287** | 210 |
| Another machine loses 15% of its packets | 387, 247, 190 | 231 |

The 247 includes a handoff back. The 287 was not traced. The 892 misses the target of 750. Until the leader has resigned, a round crosses its link four times in the simulator: for the sum of
its row's markers, the previous commit, its own commit, and the notice. Pipelined commits, and sums that avoid the leader's host, would each save one. Neither is built.

Later changes each have a test that fails without them, and no gain that could be measured on the busy host:

- Two slow machines that share a replica group left it no fast quorum: 280 ms for everyone after both had been emptied. One store now gets a successor.
- A second slow machine got shards from the first, and lost them a second later. Such a handoff is now cancelled.
- The last cut of a handoff waited for servers without shards, and so for a starved one.
- An emptied server sends no further batch that would reveal a lost one, so it repeats its last ones on every scan.

The cluster of the first table with 2,000 players, at a load average of 20 to 190; one figure for each run, and no rollback but those of the crashes:

| Fault | First 10 s, ms | Next 10 s |
|---|---|---|
| A machine sends 150 ms late; the leader's does | 636; 790 | 43; 109 |
| A machine receives 150 ms late | 651, 682 | 216, 383 |
| A machine loses 15% of its messages; the leader's does | 779, 834; 738 | 36, 272; 52 |
| One late and one lossy machine | 1,172, 1,040 | 71, 393 |
| Two late machines in one replica group | 987, 993 | 280, 232 |
| A server runs 30 ms in each 1.5 s | 2,683 | 57 |
| A machine stops 400 ms in each 2 s; one whose router other machines share | 453; 567 | 214; 589 |
| A machine stops 20 ms in each 100; all do | 287; 331 | 157; 275 |
| A server is killed every 2.5 s for 40 s | 2 rollbacks | |

Nodes do not leave a shared router that stalls, and in that run a healthy machine was emptied too.

The slow phases of `peak-64`, shortened, ran four times at a load average of 47 to 102. The late machine's first window had 750, 1,815, 647 and 573 ms, and
the lossy one's 918, 2,652, 939 and 1,508. Three runs also had 1 to 2 s after the faults had ended, and the second of them missed its rates. I attribute that to the host,
without proof. The fourth then had 62 and 80 ms, the latter with a handoff back.

## Relapses on 125 hosts

In five minutes at full size, on virtual machines with steal time, 8 of 29 probations were repeats, most of them within a minute of the previous one's end.
A server that had just ended its probation was empty, and so the first target of the next evacuation. Three handoffs were cancelled because their target relapsed.

A longer first probation would have reached the limit of an eighth, and then kept shards on a host that is slow now. So the probation stays at 20 s, and the
server is then a *spare* for five minutes: evacuations, failovers and refills pass it over, and the oldest spare yields to a new probation. That has run only in the
manager's tests. It cannot help with a host's first slow phase.

## The failure timeout stays at 2 s

Runs with a rollback, of 100 in the simulator, on 3 machines and 6 servers:

| `failure.timeout_ms` | 600 | 1,000 | 1,100 | 1,250 | 1,500 | 1,750 | 2,000 |
|---|---|---|---|---|---|---|---|
| 15% of all messages lost | 0 | 0 | 0 | 0 | 0 | 0 | 0 |
| A server pauses for 999 ms | 100 | 22 | 0 | 0 | 0 | 0 | 0 |
| A machine does | 73 | 18 | 0 | 0 | 0 | 0 | 0 |
| The loss and the server's pause | 100 | 51 | 3 | 0 | 0 | 0 | 0 |
| A server pauses for 1,470 ms | 100 | 100 | 100 | 100 | 7 | 0 | 0 |

Real processes had no rollback at 1,100, 1,250, 1,500 or 2,000 ms under 30 pauses of 980 ms, 500 ms added to each `fsync`, and 15%
message loss. The busy host may have extended the timeout there.

So 1,250 ms keeps the promises in these models. Neither has TCP's backoff, under which three losses of one segment are a silence of 1.4 s,
and a starved server can be emptied only if its stalls stay below the timeout. Covering those leaves 1,750 ms with no slack, for a gain
of 250 ms. The default is unchanged.

## The rules of a probation

| A server is late while | Finds |
|---|---|
| Its round trip to the leader, or the delay of its heartbeat, is 50 ms above twice the median | Delay in either direction, and stalls |
| One of its statuses has just been lost | Full queues and broken connections |
| Its machine's gateway resends 3% more of its TCP segments to other nodes than twice the median gateway's share | Loss of outgoing packets |

Each lateness counts for 150 ms more than it lasts, and one silence for 0.7 s at most. A machine's *late share* is the part of the last 20 s
in which one of its servers was late. It is slow when that share is 6% above twice the median machine's, and over a third of the share in which
any server with shards was late. So a constant delay takes 1.2 s in a quiet cluster and up to 8 s in a noisy one, and neither a single pause nor
noise on many machines moves anything. If only a minority of a machine's servers is late, the others keep their shards.

To a late leader every server seems late. It hands over as soon as probes show that the other machines reach each other much faster than
they reach it, unless elections have been frequent. Its successor then judges its machine like any other.
A new leader starts these probes only when every node has had its turn to connect, after 2.9 s at 1,000 nodes or more.

| Cause | Ends when the server has been up and not slow for |
|---|---|
| Slowness | 20 s |
| Its loss has caused two rollbacks within ten minutes | 10 s |

A repeat within ten minutes of the end lasts four times as long, up to an hour. A new leader starts the time again.
`server undrain` ends a probation at once. A slow server keeps its shards, and `status` says why, if:

- An eighth of the machines, rounded up, are on probation for slowness already.
- At most half of the servers would remain, they would be over 80% busy, or most servers lack CPU time. Any probation
  ends early at 95%, or when under half of the undrained servers remain; one for slowness already at half.
- The other machines lack the [memory](../../docs/manager.md#moving-shards) for its shards.
- It became late after it received shards from a slow server that recovered without them. Load is the balancer's case.
- `manager.balance` is `false`.

Where several machines share a [router](../../docs/transport.md#routers), as on one host, they keep using it while its machine is slow, unless it [stalls repeatedly](../../docs/transport.md#failures).

## The rules of a probation

Every snapshot waits for every server that has shards, so a slow server is put on *probation*: its shards move as in a drain,
their clients follow the affinity hint, routers avoid an emptied host, and a leader on its machine hands over to another voter. Nothing rolls back.
The machine's store and manager stay, since quorums do not wait for them. `status` has a warning that names the servers.

A server is *late* while its messages to the leader take 50 ms more than twice the median, or its machine loses 3% more packets than twice the median.
A constant delay starts a probation after 1.2 to 8 s. Neither a single pause nor noise on many machines does.

| Cause | Ends when the server has been up and not slow for |
|---|---|
| Slowness | 20 s |
| Its loss has caused two rollbacks within ten minutes | 10 s |

A repeat within ten minutes lasts four times as long, up to an hour. `server undrain` ends a probation at once.
From 32 machines up, a server stays empty for five more minutes after a probation for slowness, unless it is undrained, or its CPU time or memory is needed.
These machines count toward the eighth below, and yield to new probations.
A slow server keeps its shards, and `status` says why, if:

- An eighth of the machines are on probation for slowness already.
- At most half of the servers would remain, or they would lack CPU time or [memory](../../docs/manager.md#moving-shards).
- Its lateness came with the shards of another slow server, so load is the cause.
- `manager.balance` is `false`.
