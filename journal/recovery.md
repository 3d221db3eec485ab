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

For broken links between servers, the leader bans the server with the most until none is left. Only traffic
shows whether a link has healed, and an empty member has none. So a permanent partial partition still costs
a rollback per readmission, with the ban doubling from 10 s to 10 minutes. Probing links before a refill
would remove these; it is not built.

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
