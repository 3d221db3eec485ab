# Overload, and the burst after a long rollback

All runs were on one 32-core virtual machine. Each row is one run unless it says otherwise.

## The problem

`local-1000` at four times its rates stalled single servers for 36 s, changed its leader about every 10 s, and proposed a
rollback. A smaller copy shows the same: 125 servers on 4 cores, with the same load for each core and the same 50 ms linger,
had tick gaps of up to 30 s, eight leaders and a rollback in 150 s, and never finished.

**Admission never closed.** One run refused no action at all while results took 7 s. The only signals were byte limits, and
32 MiB of inbox is about 60,000 messages. A server with a thirtieth of a core needs seconds for those. The other servers had
empty queues: their backlog was in the kernel's run queue, which no limit saw. Three loops then added work:

- A slow server delays every seal, seals stand in for acknowledgements, and so every server retransmits.
- Retransmissions that stay unanswered open direct connections, and those go to the slowest servers. One run had 21,000 sockets
  in place of 7,000.
- The leader needs a third of a core and gets about a fifteenth. Its successor has the same share, and a handshake with each node on top.

## Options for the signal

| Signal | Verdict |
|---|---|
| The age of the oldest unsealed snapshot | Not built. One paused server would make the whole world refuse work. |
| The leader's median round trip of a cut | Not built. It cannot tell a slow network from a queue. |
| The heartbeat delay that extends the failure timeout | Too weak. It stayed under 16 ms while the median tick gap was 150 ms. |
| Refuse everything while ticks are late | Not built. A game whose ticks are late for another reason would stop for good. |
| **Late ticks lower a limit on each shard's sends in a tick, down to one** | Chosen, for a saturated host. |
| **The time that a message waits in the inbox** | Chosen, for one hot server. Its peers already obey its pressure. |

Ticks are refused before actions, because most messages are theirs, and because a client repeats a refused action: the refusal
costs nearly as much as the action did.

## What each step gave

| Code | 125 servers on 4 cores |
|---|---|
| Before | Gaps of up to 30 s, eight leaders, one rollback. |
| The limit, except while a tick's steps take over 50 ms | On 2 shared cores it seemed never to start. Steps are timed by the wall clock, so preemption looked like a slow game. Now eight such ticks in a row are needed. |
| The limit, when most ticks are late | One leader, no rollback, about 2.5 snapshots a second, gaps of up to 1.9 s. |
| From a quarter of the ticks on; a slow inbox refuses ticks first | Gaps of up to 6.4 s in a start that page faults slowed, and 21,000 sockets. A refused transfer had already paid for choosing its source and target, so the system's CPU time did not fall. |
| `Zone::is_overloaded`; no detours above 64 servers | Gaps of up to 478 ms, 3 snapshots a second, 8,000 sockets. Every action was durable about a second after the load ended. |

A congested peer also gets retransmissions half as often. Sending it none could deadlock: messages for a shard that is loading
count as backlog, and that shard may be waiting for the lost batch. That change was not measured alone.

Then 750 servers on 24 cores ran 30 s at four times the rates of `local-1000` for each core, and 12 s at a quarter or less.

| Code | Leaders | Rollbacks | Longest gap | Snapshots | Peak memory | Worst p99 to `durable` |
|---|---|---|---|---|---|---|
| All of the above | 7 | 1 | 1.0 s | 14 | 58 GB | 49 s |
| Managers at nice -15; a new leader waits while first reports arrive | 1 | 0 | 2.3 s | 63 | 48 GB | 24 s |

In both, each of the 3.1 million actions became durable and the history matched the snapshots, so the `history` report of the
first collapse did not recur. The second refused 55% of the simulation's messages and 9,997 actions. Snapshots came about once a
second under the overload, with 2.6 s between two at its start. The rollback of the first was a new leader's, 2.5 s after its
election, for servers that had not reported to it. The second run had no election, so only a unit test shows that rule.

**It is not enough at full size.** 1,000 servers with the whole fourfold load on 24 cores, which is 5.3 times the load of a core in
`local-1000`, had eight leaders, no snapshot for 50 s, four rollbacks and tick gaps of up to 5.7 s. Memory rose by 30 GB and sockets from
65,000 to 150,000. It recovered by itself once the load fell, and was stopped before the history check.

The original case, `local-1000` at four times its rates on all 32 cores of a quiet machine, fails too (at `8b76840`). It was traced:

| Seconds of overload | Event |
|---|---|
| 0–4 | Late ticks start the limit on most servers. One snapshot completes, and then no other is seen. |
| 7–24 | The leader's thread never sleeps: it runs for 60% of the time and waits for a core otherwise. It blocks on nothing. |
| 24 on | The leader changes four times in 23 s, and each new one's thread is as busy. No rollback starts. |
| 18–45 | Sockets rise from 83,000 to 327,000, and memory by 30 GB since the start. The run was stopped to save the machine's memory. |

A quarter of the leader's samples are B-tree searches, beside filtering into vectors. No call stacks were recorded, but that fits
`Evictions::review_links`, which every 50 ms looks up each silent peer of each server: a million when no link is acknowledged. The
sockets fit the rule that a node connects directly after 10 s without a relay's answer. Snapshots stop before either, so the first cause
is elsewhere, probably a backlog in the relays, which no signal of admission sees. [The next section](#the-relays-were-the-first-cause) confirms that.

Lowering every other node's priority would need no permission. It was not tried: it would also favor the load generator and
any other program in the session.

**A wrong measurement.** 1,000 servers on all 32 cores lost their leader 17 times, starting before the world ran, while other
sessions used 8 of those cores. The kernel divides a core among sessions first, and a session's weight among all its cores, so
a node on a shared core gets a few percent of it. The first 36 s stall was also measured beside other load. That explanation is
inferred; 750 servers of the same binary on 24 cores of their own started normally. The run ended by exhausting the machine's memory.

## The relays were the first cause

Each thread's `schedstat` gave the answer that the profiles had not. In the collapse, the eleven relays ran for 1.1 to 2.3 cores and
waited for about ten: every one was runnable all the time, on a sixth of a core. A fair scheduler gives a server the hundredth of a core
that it needs long before it gives a relay its third. So the limit on sends, which watched the ticks, watched the wrong thread. Three loops followed:

- A node left a relay after 300 ms of silence, and the next one after another 300 ms, with a handshake for each.
- Without seals, each server acknowledged to each peer, which is as many packets as the normal load, and then retransmitted everything.
- Every server reported every peer as silent, and the leader looked each one up twenty times a second.

| Signal | Verdict |
|---|---|
| Batches that most peers have not acknowledged, as I had planned | Not built. Acknowledgements are lazy by design, so it would come a second late. |
| The round trip of a node's heartbeat to its relay | Not built. It cannot tell a slow network from a queue. |
| Congestion of any relay, passed on in advertisements | Not built. One starved host would throttle the world. |
| **The relay times its own steps, and sets a bit in its replies** | Chosen. A step handles what came during the last, so its length is the queue. |

The bit feeds the existing limit, slows retransmissions, and lengthens the relay's timeout. The list of silent peers was not capped,
because bans choose by its length; the review now reads it lazily. These parts were not measured apart, but priority was, by dropping
`CAP_SYS_NICE`. Each row is one run of `local-1000` with 30 s at four times its rates.

| Code | Rollbacks | Sockets | Memory during the overload | Worst p99 to `durable` | Longest tick gap | What started the limit |
|---|---|---|---|---|---|---|
| Before (the overload as a `burst`) | 11 | 60,000 to 152,000 | 27 GB more, and then 13 more | Stopped after 130 s | | |
| The above, without priority | 0 | 63,000 | 3 GB more | 8.0 s | 367 ms | Congestion |
| The same, with relays at nice -15 | 0 | 56,000 | 3 GB more | 4.2 s | 1,000 ms | Late ticks |

In both later runs all 4.4 million actions became durable, and the history matched. With priority no relay reported congestion, so
priority alone might have passed this test, and would have left every host without the permission exposed.

Those runs stretched the channels' whole scan period. A review showed two faults in that. Peers behind a healthy relay retransmitted 325 of 400
batches, because the acknowledgements came later. And silent peers were reported only after 33 s, so that an outage of the relays counted as
missing messages, which halts the world when it recurs. Now only retransmissions back off. The review also showed that, without the mesh, losing
every relay banned all servers but one. Statuses now carry the bit, and the leader blames no link while most servers have it.

## Priority for relays was a mistake

I kept it for its latency, and overlooked the tick gaps in the table above. A full `local-1000` then had 734 reports of a long gap. Each row is one run, and the
managers had their priority in all.

| Workload | Relays' nice value | Reports of a gap above 100 ms | Longest gap, ms | Worst p99 to `durable` | Host wait, s |
|---|---|---|---|---|---|
| `local-1000` for 20 s, with a kill | -15 | 69 | 149 | 414 ms | 11 |
| | 0 (thin LTO) | 6 | 145 | 474 ms | 4 |
| `overload` | -15 | 20,981 | 701 | 5.2 s | 51 |
| | 0 (thin LTO) | 608 | 264 | 2.7 s | 8 |

The host's noise favors the second row of each pair, but the earlier pair points the same way. With priority, the queue forms at the ticks, which have a
promise. Without it, the queue forms at the relays, which now report it. `1c48801` removes the priority.

The last two runs of `overload` with relays had no rollback. All 4.4 million actions became durable, the history matched, and memory grew by
5 GB at most. Half to three quarters of the simulation's messages were refused.

| Priority for managers | Changes of leader under the overload | Worst p99 to `durable` | Longest tick gap |
|---|---|---|---|
| Yes, at `1c48801` | 0 | 2.7 s | 264 ms |
| No, at `c344201` | 1 | 9.1 s | 490 ms |

## A rollback of a minute

With a five-minute interval, a lost machine was followed by tick gaps of up to 275 ms. The guess was the undo. On 4 servers of
120,000 objects each, undoing a minute took 150 to 600 ms for each server, but the world does not tick then, so that is no gap.
It is still a danger: five minutes would approach the failure timeout, with no heartbeat. Above 1 MiB of journals each shard is now
undone in a job, and returns like a loaded one.

The gaps remained, at 116 to 188 ms, and came 0.65 s after the rollback. The clients resubmit 81,000 lost actions at once, and a
server handled all that had arrived before it polled again. The table has a rollback of 12 s at 6,400 actions a second, with all
nodes and the load generator on two cores.

| Requests | Runs | Longest gap, ms | Resume, s |
|---|---|---|---|
| All on arrival | 6 | 108–359 | 2.5–3.8 |
| 128 between two polls, one from each connection in turn | 3 | 75–86 | 3.8–4.6 |
| **The same, 64 from each connection** | 3 | 72–86 | 3.5–4.3 |

One queue for all connections came first (`9592ade`). Most connections then see no progress,
their gateways repeat every action, and the repeats wait in the queue too. On one core it resumed in 19 s against 10 to 11, and one
run on shared cores took 43 s. I blamed the repeats for that run, but did not show it: on those cores the old code took up to 21 s.
On one core, which that load saturates, every variant has gaps of over 500 ms.

## One controller on queue delay

The rules above, which `0d98a56` has and `e145bcc` replaces, had three inputs in three units: a score of late ticks, the inbox's delay and the relay's bit. All three are
the delay of a queue, so `server/admission.rs` now takes their maximum, and one scale says what it refuses.

| Choice | Reason |
|---|---|
| A tick's wait counts from its due time, the last tick's end or a planned slow handler's end, whichever is last | It replaces the count of overruns. A slow game is no shortage of cores. |
| That wait counts for 100 ms at most | A starved host then limits sends and refuses no action, as before. |
| The delay rises by at most 100 ms in a tick, and the limit starts on its mean | A pause of 900 ms limits nothing. |
| Peers hear only of the inbox | A report goes to every peer on every scan, which a congested transport cannot afford. |
| An expensive object or type has a delay of its own | Otherwise one player's backlog would make the whole server refuse work. |

**A wrong guess.** The first version lowered the limit only while the mean was above the target too. In the unit test's queue, with a
quarter of the needed capacity, the mean lagged and the delay reached 100 ms. Once the limit exists, each tick's own delay now moves it.

In the simulator, tick handlers offer a server twice its capacity for 3 s (`tests/simulation/scheduling.rs`). With the delay ignored,
messages of 5 ms built a backlog of 3.04 s, and messages of 19 µs delayed a bystander's payment by 760 ms before the test stopped.
With it, both backlogs stay under 600 ms.

On real processes, `overload.toml` was scaled to 32 servers and 20 s of overload, on three cores that other programs also used. The
machine's load average was above 100, so the rows show only that neither design collapses. Each is one run.

| Code | Cores obtained | Rollbacks | Durable actions | Simulation's messages sent | Worst p99 to `durable` | Longest tick gap |
|---|---|---|---|---|---|---|
| Three rules | 1.3 | 0 | All 90,406 | 19% | 2.0 s | 641 ms |
| One controller | 1.6 | 0 | All 90,420 | 22% | 2.2 s | 714 ms |

## The conditions of each refusal

A server refuses new work when its *queue delay* grows. That is the longest of three times: the wait in its inbox, in its
[transport](../../docs/transport.md#failures), and of its tick for a core (counted up to 100 ms).

| Condition | What fails with `overloaded` |
|---|---|
| The delay averages over 20 ms for about 12 ticks | The sends of a shard's timers, tick handlers and systems beyond a limit for each tick. That limit falls by a quarter in each delayed tick, to one at least, and otherwise rises by 5%. |
| It exceeds 150 ms | Every send of a timer, tick handler or system. |
| It exceeds 600 ms, or `server.max_queue_bytes` or `server.max_journal_bytes` is reached | New actions too, and a request whose reply exceeds 4 KiB, if neither its caller nor an earlier step has changed anything. Its handler then has no effect. |
| Three times such a byte limit | The sends of request handlers too, and such a request whatever its caller has changed. Other replies, credits and migrations under way never fail. |

The last three rows also apply to sends to a server whose inbox is in that state. Messages for an expensive object or of an
expensive type wait in a queue of their own, whose delay refuses only new work for that queue. A reply has the type of its continuation.

A refused timer stays due. A refused tick handler has no effect, so the same last ones may send nothing while the limit lasts.
Actions wait rather than fail until a limit above or one of the [protocol's](../../docs/protocol.md#limits) is reached.

## What `server.max_queue_bytes` counts

Each message in the inbox counts 512 bytes beside its own. Gateways' requests that wait have the same limit, or 8 MiB if that is more, and are dropped and repeated beyond it.
