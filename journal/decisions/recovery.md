# Deciding to roll back

## Problem

A false alarm rolls back every player, and a missed one stops saving. Silence is ambiguous: the server, the
leader, a link or a disk may be at fault.

## Silence

The detector runs on a clock of its own, which advances by at most 100 ms a step, and only while the leader
has a quorum. So a leader that was paused or cut off needs no special case. That was not enough: the simulator
cut off two managers together, who kept their quorum and then blamed every server. Periods in which no node
at all reports now count against no one, and a leader that loses most nodes resigns once before judging.

A machine's servers fail together but are noticed apart. For a crash, the first refusal triggers a heartbeat
to everyone and a wait of 15 ms. For a silent loss, servers within 300 ms of their timeout count as lost too.

A new leader at first started every timeout from zero, so losing the leader's machine cost an election more:
play resumed after 2,646 ms in one run of `small.toml`. It now counts its predecessor's silence against the
servers of that machine only, and always leaves them 1.4 s. One run with that and staggered elections resumed
after 2,256 ms.

## Servers that are alive but useless

| Option | Verdict |
|---|---|
| Ban a server whose part is late while its stores report no error | Built first, and removed. A slow or hung disk looks the same, and must not cause a rollback. Found by reading, not by a test. |
| Ban on the server's own report that stores or the leader are silent, if those stores are healthy | **Chosen.** A store reports a write that outlasts the timeout as a disk error, which excuses its servers. |

With 15 s added to every `fsync` of two of four stores, one of them was replaced in the groups that had both,
`durable` resumed after 4.6 s, and nothing was rolled back.

For broken links between servers, the leader bans the server with the most until none is left. At first it took
the servers' word for it, and readmitted the server when the ban ended. That had two faults.

**Overload looked like a partition.** A saturated `local-1000` rolled back with "cannot exchange messages": acknowledgements
wait in the same relay queues as the traffic, and those held over 2 s.

| Option | Verdict |
|---|---|
| A longer timeout, or no ban while many servers report | Any threshold is a guess about the load, and a real partition of many machines looks the same. |
| Each server pings its silent peers directly | Under overload every peer is silent, so 1,000 servers would open a full mesh. |
| A direct probe with a timeout | Starved processes miss any timeout. |
| **A direct probe beside a reference probe through the leader** | Chosen. The verdict counts eight returned references and not time, so it slows down with the load. One link per server is tested, and another at most once per timeout. |

Probes carry their route, so servers and stores only forward them, and all the logic is in the leader. A link whose
probes return but which carries nothing is still banned after 15 timeouts; otherwise the missing messages would count
as an inconsistency at 30, and a second one halts the world.

**A permanent partial partition cost a rollback at each readmission,** because an empty member has no traffic that
could show the fault. Probing only the peers that the banned server had reported would miss links that had no traffic, and a new
leader does not know of the ban. So every newcomer is probed against every member, 64 at a time, which costs a healthy
one about 50 ms. A rollback does not wait for that, but takes no newcomer that was banned or has been failing its probes.

## A saturated host

With the probes in place, `local-1000` was run at eight times its message rate, on a machine that also had other load. No link
was blamed any more, but two other faults showed, one after the other. Each row is one run of 90 to 115 s.

| Code | Result |
|---|---|
| Probes only | Tick gaps of 1.5 s and more. Four rollbacks for "was silent", each of which gave the survivors more shards. |
| The timeout grows to 32 times the median server's heartbeat delay | No rollback was committed, but 24 leaders followed each other. Each missed its Raft heartbeats under the statuses and new connections of 1,000 servers. |
| Followers also back off after repeated elections | Five changes of leader, and ten rollbacks, mostly of one or two servers. The same few were silent for over 4 s while the median delay was about 130 ms. |

So the factor became 128. That is not a cure. At four times the message rate, single servers then went without a tick for up to 36 s, the
leader still changed about every 10 s, and one leader proposed a rollback after 9.5 s of silence. Why those threads stalled
for so long is in [overload.md](overload.md). At the workload's own rate, three runs with the probes alone had no rollback.

The servers measure the delay themselves, because a measurement by the leader would be lost with
it, and would count a partition as load. A healthy server reports more often than its heartbeat period, so its delay is zero.
The median keeps one paused machine from slowing detection. A server whose thread does not run for ten timeouts cannot be
told from a dead one, and still causes a rollback.

## A new leader

It takes the highest cut that any member reports, once all have reported under its term. That is not quite
the highest one announced: the old leader's last directive may have reached only a gateway, whose colored
actions force the cut later. The old leader can be at most one cut ahead, so the new one cuts once before it
issues a ticket or names a handoff's last epoch.

## A stale catalog

A store that knows more than the catalog means either that the leader is deposed or that entries are lost.
A barrier commit would tell them apart. It was not needed: the leader stops deciding in both cases, and
reports a blockage only after 500 ms on its own clock, which a deposed leader does not reach.

## Cost

Each step of a round waits on a set of servers, and a status removes its sender. These are the leader's state
machine alone, without transport, at ten snapshots a second: one run of a development build, with scripted
nodes, four shards per server, on an overloaded machine.

| Servers | Statuses/s | Sends/s | Cores | Longest step |
|---|---|---|---|---|
| 250 | 11,000 | 8,200 | 0.02 | 1.4 ms |
| 1,000 | 42,000 | 29,000 | 0.11 | 5.5 ms |

Losing 250 of 1,000 servers took one step of 55 ms, since each lost shard is compared with each survivor.
Every placement goes whole to every node: 44 KB to 1,500 nodes, even for a new pin. That will limit scale first.

## Bans of stores across a change of leader

Only the leader's ban said which stores a server could not use, so each new leader readmitted it and paid a rollback. The catalog
would be the obvious home, but that changes a stored format for a rare fault. Probing every store for every newcomer would open two
connections to each, and keep out a server that lacks only one. So the removed server repeats its last list in its status.

## The end of a quarantine

Every cold start released all quarantined handlers, in case the build had changed. The independent check showed that a routine
restart then ran a fatal timer again, and ended every server in turn. Servers already compare their build with each shard's, so they
now report a difference, and the leader releases the handlers when every owner does. A rollback before the first snapshot makes the
build look new again, so a leader that has seen a fatal handler releases nothing.

## Two rollbacks for one machine

About one killed machine in a hundred cost two rollbacks. The leader waited for the rest of a machine only after two of its processes had
refused a connection, and only for servers that had been silent since. Both tests can fail: the second exit may come after the first 15 ms, and a status
may be delivered after its sender was killed. Waiting 200 ms after every exit would have doubled the resume time of a small cluster. The leader now
probes the machine's other servers, since a killed process cannot answer. That costs one round trip, and replaces both tests.

## Heartbeats at a short timeout

One seed in a million rolled back at a timeout of 500 ms, after outages of 119 ms (the leader) and 236 ms (a server). The check allows a rollback
from half the timeout on, and I first suspected it of being too strict. But with heartbeats 100 to 150 ms apart, the silence can exceed an outage by 300 ms,
so the margin was missing even for a single outage. The same arithmetic showed that a store, which reports every 200 ms, could not meet the
shortest timeout that the configuration accepts. Their periods are now a tenth and a fifth of the timeout at most. Nothing changes from 1 s up.

## The rules that detect a failure

| Cause | Detected after |
|---|---|
| A server that owns shards exits or restarts | A refused connection or its new status, and 15 ms to collect the rest of its machine. After an exit, each other server of that machine must also answer a probe or exit, for up to 500 ms. |
| It is silent | `T`. If another server fell silent up to `T` / 2 later, the rollback waits to cover both. While over 370 nodes are silent, a server's turn for a [direct copy](../../docs/transport.md) comes late, and the time is up to 3.9 s. |
| Two servers cannot exchange messages, and [probes](../../docs/manager.md#probes) between them fail | About 1.7 `T`. The server with the most broken links is banned. |
| The same, although the probes return | 16 `T`, unless most servers' routers are congested or down |
| A server cannot hear the leader, or cannot use stores that work for the others | About 6 `T`. It is banned, in one rollback with every other server that has such a stall by then. |
| A server's binary [cannot read](../../docs/patches.md#the-check-at-start) its shards, and at least half of the servers have another | At once. It is banned. |
| The stores have lost shards, and their [rewrite](../../docs/manager.md#replica-groups) cannot start: a handoff is at its last cut, or 16 snapshots are open | 2 `T`. Every server keeps its shards, and a moving shard returns to its source. It is repeated for the same snapshot only after a store has started, stopped, filled or gained space. |
| The stores have lost a shard that the last rollback took from a server which still runs | 2 `T` after that server has rejoined. It keeps such shards until the next snapshot, and gets them back. |
| An audit fails, or a server reports an inconsistency | At once |
| A snapshot's messages do not all arrive, though every server is reachable | 30 `T`, with the same exception. It counts as an inconsistency. |

When a server has been silent for `T` / 5, and for 300 ms at least, the leader logs `preloading the shards of`, and the
servers that would take them over start to load. If the server answers again they free that memory, and nothing is
preloaded for 5 `T`.

While most servers are late with their own heartbeats, as on a saturated host, `T` grows to 128 times the median
server's delay, and to ten times the setting at most. At the default that starts at a delay of 16 ms, and ends within
a few seconds of the overload. A process that exits is still detected at once.

Servers send a heartbeat every 100 ms, or every `T` / 10 if that is shorter.

A new leader blames no server that it has not heard yet until 0.6 `T` have passed without another's first report.

A ban lasts 5 `T`, and doubles with each repeat up to 300 `T`. After it the server must pass the probes below,
so a partition that never heals costs one rollback. A new leader forgets bans, but not what to probe, because a removed
server keeps reporting the stores that it could not use. Only if that server also restarts does the fault cost another rollback.

A gateway that is silent for `T` gets no directives, so it answers no pings and its clients leave.
Losing a store, gateway, manager or empty server causes no rollback, and neither does a slow or hung disk.
A leader counts no silence while it is paused, has no quorum, or hears no node at all. If most nodes fall
silent, it hands over to another manager before anyone is blamed.

Survivors keep their shards. Lost shards are spread evenly over them, on as many machines as possible. One whose probes to a shard's stores take over 100 ms comes last, and the next choice is probed, for up to 1 s in all. A cold start
keeps the previous owners. It waits `T` for a missing one, or 10 `T` while most are missing.

## Probes

A probe goes from the leader to a server, to one of its peers, back to the server, and back to the leader.

| Purpose | Rule |
|---|---|
| Telling a partition from overload | When a server reports a silent peer, probes test that link on direct connections, which bypass the routers and the world's queues. The link is broken only if none returns while eight reference probes, sent one after the other through both servers by way of the leader, do. |
| Admission | A server that starts or returns joins once a probe to each member has returned on the world's path, and one to each store that it last failed to use. Until then `status` warns `cannot join until it reaches`, and names the peers. |
| Handoff | Before its preload and its last cut, each target must reach a quorum of the shards' stores. One that fails for `T` gets no shard of that group until its probes return. |
| Retiring a working store | The group's servers must reach a quorum of the other stores. The shards of one that fails move first. |

While a shard waits for a target that reaches its stores, `status` warns `cannot take shards: it reaches too few of`.

Servers must be able to connect to each other directly, even in a cluster that uses routers.

## Timeouts, placement and bans

While most servers are late with their heartbeats, as on a saturated host, `T` grows to at most ten times the setting. A process that exits is still detected at once.
A leader that is paused, has no quorum or hears few nodes blames no server.

Survivors keep their shards, and the lost ones are spread evenly over them. They start to load after `T` / 5, when the leader logs `preloading the shards of`.
A cold start keeps the previous owners. It waits `T` for a missing one, or 10 `T` while most are missing.

A ban lasts 5 `T`, and doubles with each repeat up to 300 `T`. After it the server must pass the probes, so a partition that never heals costs one rollback.
