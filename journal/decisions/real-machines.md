# Real machines

The problem: everything had run on one machine. A snapshot waits for the slowest of all servers, so the
leader's fan-in, packet rates and stragglers could only be judged on many. The machines were virtual,
with a tunnelled network. [docs/performance-cluster.md](../../docs/performance-cluster.md) has each run's
figures. Unless stated, a comparison here is one run of each side, not three alternating ones. The sections up to "Late
ticks" describe the first release; those from there on, what was changed after it.

## What a packet costs

On 8 machines of 2 cores, a host sent 6,300 packets/s, received as many, and spent about 0.75 cores
outside the nodes: 60 µs a packet. The tunnel's threads run at nice -10 and so preempt the tick thread.
A loaded round trip between hosts took 7 ms (p95 14), against a minimum of 1.3 ms.

I expected faults in `init`, `up --machine` and `bench --attach`, which had never left loopback. On 8
machines there were none, and no run broke a rule on history, conservation or durability. What failed
was timing, and two tools that did not scale.

## The leader's fan-in

250 servers on 32 hosts, `local-250` with fewer objects, 20 s each.

| Change | Main number | Result p50 | Snapshot, median | Leader: cores, host's packets/s |
|---|---|---|---|---|
| Direct control connections, 16 relays | 556 ms | 77 ms | | 0.35, 16,100 |
| 32 relays, one on each host | 516 ms | 63 ms | 162 ms | |
| And statuses, directives and placements through the relays | 358 ms | 65 ms | 114 ms | 0.16, 11,800 |
| And `snapshot.interval_ms=25` | 412 ms | 67 ms | 129 ms | |

Each late message makes its server report a new balance, so the leader exchanged over ten packets with
each server in each round. The worry was that five more relay cycles would lengthen a round. They
shortened it, because the leader's tunnel had been a queue. The leader connects to every relay instead of
attaching to one, so a control message crosses one relay and no relay is a single point of failure.
Direct copies start after a quarter of the failure timeout, so a lost relay causes no rollback.

A placement used to go from the leader to each node. It now goes once to each relay. That was not
measured apart.

A shorter interval did not help: cuts were then 74 ms apart, because one must be sealed before the next,
and the extra rounds cost packets. One host, with 0.9 of its 4 cores stolen by the hypervisor, held most of
the slowest servers in that run and the one before. The default stays 100 ms. `transport.linger_us` was not
varied: halving it adds about 4,000 packets/s to hosts that already sent 9,500.

What limits the main number now is a chain of network delays. An action takes four relayed hops (65 ms,
p99 125), waits up to 100 ms for a cut, and the round takes 114 ms to over 200 ms, the maximum over all
servers of three control hops, the drain of messages in flight, and a replicated write. On loopback the
hops cost only the linger. Reaching 250 ms here needs fewer hops, for example a gateway on the host of the
player's server, which saves two of the four.

## Relays need their own cores

The rehearsal on 25 hosts of 2 cores had tick gaps of up to 270 ms in steady state, on the hosts with a
relay and no others among the worst four. They sent 5,300 packets/s where the others sent 2,800. The
balancer moved 13 shards of 260 MB in 30 s, which added to the load. At full size a relay
has twice the links, so I gave the first 35 hosts 4 cores. **The specified 250 × 2 cores never ran.**
Relays on hosts without a server would do as well, and are not built.

Raising the tick threads to nice -15 in the middle of a trial lowered the four highest busy fractions from
0.77–0.88 to 0.68–0.76, and did not visibly shorten gaps or snapshots in steady state. It is not in the product.

## Tick gaps during a full snapshot

The first customer run had gaps of up to 231 ms during its full snapshot, with hosts at 1.6 of 2 cores and 0.2
more stolen. A real-time thread on each host overslept by at most 48 ms, so the machines did not stall. I guessed
that the rewrite was too fast, and ran again at 24 MiB/s instead of 64, without the higher priority. The p99 to
`durable` halved, but the gaps grew to 390 ms: the hosts were still at 1.5 cores, because they had never reached
64. So the guess was wrong for the gaps, and priority probably matters more than the rate. The likely cause is the
tunnel, I/O and store threads taking the tick thread's core. I did not profile it, and it is not fixed.

That first run's last window had a p99 of 2.4 s, while the leader's CPU time tripled: each of 80 workers
requested snapshots once the load had ended. They now do so only if the interval is long, and the second run's
last window was like the others.

## 250 hosts polling the leader

`up --detach` polled the status every 50 ms and repeated an unanswered request every 50 ms. From 250 hosts,
at about 100 kB a reply, that saturated the leader's tunnel: one manager sent 6 GB, and the leader was
deposed ten times in 75 s. The world was created correctly all the same. The period now grows with hosts ×
nodes, and repeats back off. The next start, with 1,000 servers, had one election. A small readiness request
would be better than a slow poll, and nothing in the leader limits a client that asks too often.

## Checking 520 GB

`--merge` read every snapshot on one machine: 47 s for four of 2.8 GB, so hours for the customer's world.

| Option | Verdict |
|---|---|
| Stores drop payloads before sending | Would also speed up `export --no-payload`, but still sends 300 million rows of each snapshot to one machine. Not built. |
| `--recount I/N` on every host, and merge the sets and sums | Built. Five snapshots of 520 GB took 2 min, and the merge 1 min. |

## Restore

A server's shards share one replica group, which keeps a snapshot at three writes for each server. The price
is that two stores supply all 2 GB of a lost server. Their order was also wrong: shards rotated over three
holders and the dead one's turn fell to its successor, which sent 150 MB/s while the other sent 45.
Rotating only the live holders evened that (49 and 36 MB/s over a longer window), and the second customer
run resumed in 5.0 s instead of 6.6. That run also had other changes.

The 1,000-server run lost only 370 MB and still took 6.6 s. I did not find out why. The stores were busy
for about 3 s, so the load of many small rows and the resubmission of 1.5 million actions are the suspects.

Spreading a server's shards over many groups would make restores several times faster, and multiply the
archive's packets by as much. It came later: see [restore.md](restore.md).

## Left as it was in the first release

- Replacement replicas go to the least loaded store with the lowest index, which is on a manager's host.
- Up to 24 servers connect directly and write at once, at nearly a packet for each message. That is what
  caused the 8-machine run's load; `transport.mode=relay` was not tried there.

## A first look at the tick gaps

Five 2-core machines, each with one server of 1.2 GB and no players. The counters cover 25 s.

| Run | Longest gap, ms | The tick thread's wait for a core, s | Steal time, s |
|---|---|---|---|
| No full snapshot | 52–89 | 1.8–4.5 | 0.1–2.1 |
| Full snapshot | 113–275 | 7.8–11.3 | 2.4–8.5 |
| Full snapshot, tick thread at nice -15, two runs | 71–150 | 4.8–9.8 | 0.5–8.0 |

Page faults were the first guess, and are not the cause: there were at most 1,547, all minor. The tick thread waits
for a core, and the hosts' gaps ranked exactly as their steal time did. Priority helps and is not enough. Untried:
a lower priority for the bulk lane's TLS threads and the store, and a rewrite rate that falls when ticks are late.

## Late ticks

Eight 2-core machines, each with one server at the customer's load, and a full snapshot. `schedstat` showed the cause
at once: the tick thread needs 0.6 of a core, and during the rewrite it ran 0.35 and waited 0.54. Even in steady state it
waited 0.38 while 0.45 cores were idle, so each tick only just fitted. Three things take its core:

- The tunnel and its softirqs, 0.75 cores. They are in other sessions, and with autogroup scheduling a nice value
  ranks threads only within one session. That is why nice -15 had done so little.
- The stores' writes. Zeroing fresh page cache was 10% of the host's samples, and LZ4 only 1.2%, so I did not work
  on the encoder's cost for each byte.
- Steal time, which rose from 0.1 to 0.35 cores with the rewrite. The host's work for the guest's disk and fresh
  memory is the likely cause, and no priority in the guest affects that.

The first five rows are the first release, changed from outside with `chrt`, `renice` and `taskset`. Worlds had 0.5 to
1 GB for each server, and the connections were direct unless stated.

| Option | Longest gap, ms | Slowest ticks/s | p99 to `durable`: steady, rewriting |
|---|---|---|---|
| None | 494 | 12.0 | 151, 284 |
| Tick thread at nice -20 | 185 | 15.9 | 286, 769 |
| Tick thread always `SCHED_FIFO` | 69 | 19.9 | 204, 610 |
| That, pinned to one core, and the other nodes' threads to the other | 78 | 19.9 | 230, 883 |
| Every node's main thread `SCHED_FIFO` | 144 | 19.9 | 229, 677 |
| Adaptive rewrite rate alone | 231 or more | Not recorded | Not recorded |
| And real-time only while late, switched by the tick thread itself | 111 | 19.9 | 206, 326 |
| And relays, with a linger of 5 ms | 88 | 19.9 | 157, 261 |

A thread that is always real-time ends the gaps, but the threads that wake on its core then wait for the whole tick,
and the time to `durable` during a rewrite doubles. The first row's low latency is no merit: a server did only 60% of its ticks. So the class
changes only for the part of a tick that is late. A separate thread now makes the switch, because a tick thread that is
waiting for a core, or is inside one long system, cannot. On the final build, with relays, it was the difference between 12 gaps of
up to 150 ms and none above 79, and cost up to 70 ms of the p99 to `durable` during the rewrite. Pauses limit all
servers of a host to half of its processor time, so that overload cannot starve stores and managers.

The rate alone does not fix the gaps, since this host is too busy without any rewrite; it is what keeps the latency down.
It falls by 30% for each late tick or snapshot, and rises by 5% of the maximum each second. Under the customer's load it
settles near 12 MiB/s, so a full snapshot takes 180 s instead of 80. Steps went from 4 MiB to 1 MiB at the same time.

Not tried: `SCHED_IDLE` for bulk threads, since most of their cost is in kernel threads and the hypervisor; a short EEVDF
slice, since the thread lacked a share and not promptness; dropping written pages from the cache, since restores read them.
Without the permission for real-time priority, only the adaptive rate and the relays help.

## Huge pages and failovers

The rehearsal on 25 hosts still had two gaps, of 103 and 106 ms, and a real-time probe showed no stall at those times. I
recorded each tick thread's samples and context switches through a second full snapshot. Its longest pauses in CPU time were
in the kernel's page zeroing, up to 35 ms at a stretch, which fits a fault on one fresh huge page. Servers now fault in no
huge pages while they rewrite. That run had no gap above 100 ms, so the link is inferred, and the gain was not measured alone.

The rehearsal of `growth.toml`, with four servers on 2 cores, had 72 gaps of up to 717 ms, most while a lost machine's shards
were preloaded. Boosting had been limited to hosts with more cores than servers. It now covers two servers for each core, and
the stores' reads for a preload became background jobs. With both changes the full-size run had one such gap, of 107 ms.

What is left, in the customer's full-size run, is 122 gaps in the servers' logs. Three hosts had 80 of them, in every phase,
and those are the hosts on which a top-priority thread overslept by 64 to 110 ms. The other 42 are on 32 hosts, and all but
five of those came during the full snapshot. They cluster 10 to 17 s after its start, about when each server finishes its first
shard. I did not find out why.

A control without snapshots had 27 gaps in 50 s, on 18 hosts, which is more than the run had before its faults. It was not a pure
measure of the machines, because its journals kept growing, and with them the page faults. A machine then vanished, by chance, and
120 hosts had gaps of up to 275 ms within seconds. I infer a rollback over a minute of play and its resubmissions, but did not keep
the leader's log. That is the case of a five-minute interval; [overload.md](overload.md) has its cause and fix.

## Fewer packets in small clusters

On those eight hosts, relays cut a host's sent packets from 5,900 to 2,900 a second, and raised its idle time from 0.43 to 0.84
cores. The median time to a result rose from 32 to 43 ms, and that to `durable` fell from 180 to 122 ms. With the old linger of
1 ms for eight servers, it was still 4,000 packets. So `auto` relays above five hosts, with a linger of at least 5 ms. On a
network with cheap packets direct connections will give results sooner, and I had none to measure on.

## The chain of a snapshot

250 servers on 32 hosts again, 20 s each, once servers reported their counts only once for each cut.

| Settings | Main number | Median to `durable` | Median to the result |
|---|---|---|---|
| Defaults: linger 7.5 ms, interval 70 ms, relayed control | 374 | 217 | 64 |
| Linger 4 ms | 400 | 225 | 55 |
| One replica group for each machine | 388 | 219 | 65 |
| Interval 40 ms, two runs | 318, 415 | 190, 219 | 67, 68 |
| Direct control | 299 | 197 | 66 |
| Direct control, interval 40 ms | 302 | 200 | 68 |
| The same, linger 5 ms and 11 ms | 404, 369 | 232, 221 | 67, 80 |

Two runs with equal settings differ by as much as any two settings do, so no default changed. Direct control may be worth 20 ms
at the median, but took the leader's host to 16,000–19,000 packets/s, which more hosts would exceed.

The leader logged each round. At the median, half of the counts had arrived 20 ms after the cut and the last after 36; half of the
servers had sealed after 64 and the last after 88; the last part was durable after 97; Raft took 19 more. A loaded round trip
was 5 to 14 ms. The last server was nearly always on one of three hosts, from which the hypervisor took 0.3 to 1.3 cores. With a
p99 of 140 ms to the result alone, 250 ms is out of reach here without fewer hops. A gateway on the host of the player's server is
still not built: it needs a redirect in the client protocol. The load machines, at 2,000 players each, were saturated too.

Under 1% loss on all links, the wait had been TCP's minimum retransmission timeout of 200 ms. With `TCP_RTO_MIN_US` at 30 ms that
window's p99 was 463 ms, where it had been 1,052. The round's protocol changed between those runs too.

## Why 1,000 servers had taken 6.6 s to resume

The old build was not traced. In the new one loading starts during the failure timeout and ends with it or just after, and the resume took 3.5 s. On 32
hosts the new generation started 2.0 s after the fault, and cut 0.1 s later; the other second went to attaching 40,000 sessions and to
200,000 resubmitted actions. So the missing 3 s were probably the load from two stores, which began only after the timeout, and the
longer backlog that this caused.

## A hundred tools at once

The leader paces status queries, 16 ms apart with 800 nodes. A hundred load machines polling for their common start kept its queue at
1.5 s, while `up` and `bench` gave a status 1 s. Each request was abandoned, and still used its turn. About one `up` in seven and six load
machines reported a blocked cluster that was running. I first suspected the tunnel, until the same command took 1.5 s on the leader's own
host. The timeout now covers a full queue, and a list of snapshots takes no status's turn. The next start, with 1,550 nodes, had no such error.

## Where the time goes, hop by hop

I had blamed the number of hops without having timed one. A temporary patch logged one relayed frame in 1,024 at six points, by
a hash of its bytes, and every fifth round at each of its steps. Clock offsets came from the fastest frame in each direction. The
runs are `local-250` with fewer objects, 12 to 20 s each, on 32 hosts of 4 cores. With 24 load machines that had idle time, the
unchanged code had a main number of 280 ms, not 374, so the earlier figure was partly the load generator's.

| One message between servers, mean in ms | One cycle for all peers | A period for each peer, and short slices |
|---|---|---|
| Sender, until its relay reads it | 3.3 | 1.6 |
| In that relay | 2.3 | 2.9 |
| Network, until the other relay reads it | 6.0 | 4.2 |
| In that relay | 2.6 | 0.5 |
| Until the receiver reads it | 1.0 | 1.0 |
| Total; p99 | 15.3; 33 | 10.3; 26 |
| Median to the result, which takes four of them and the client's round trip | 63 | 45 |

The two-phase cycle was built for one host, where every write costs the same. Between hosts it made a message wait for a whole
linger twice over, although only one of its three writes crosses the network.

| A round, ms after the leader's cut: median node / last node | Before | After, at a 40 ms interval | Direct control, at 40 ms |
|---|---|---|---|
| The server has cut, and sends its counts | 10 / 23 | 6 / 22 | 10 / 27 |
| The leader has them | 16 / 35 | 12 / 37 | 21 / 41 |
| The server has its total | 43 / 58 | 42 / 60 | 52 / 72 |
| It has sealed, and writes | 45 / 61 | 43 / 63 | 53 / 75 |
| Its part is durable | 67 / 83 | 67 / 85 | 77 / 106 |
| The leader knows | 74 / 94 | 75 / 100 | 91 / 122 |
| Raft has committed | 100 | 109 | 137 |
| The gateway knows | 110 / 123 | 114 / 125 | 146 / 157 |
| Main number | 280 | 245 | 331 |

The median node is fast, and the round is not, because it waits twice for the last. The last was on one of two hosts in about half
of the rounds, and such a host pays 12 to 15 ms for each of its six crossings, in the queue of its tunnel. On 8 hosts with the same load
for each, the notice came after 66 ms. These were not the cause:

- **The interval rule.** Three round trips of the median server were 20 to 45 ms, below the setting.
- **Raft**, at 6 to 9 ms, and **the drain of messages in flight**, which had ended 2 ms after the total arrived.
- **Relayed control.** Direct control took the leader's host from 35,000 to 49,000 TCP segments/s and lost, unlike last time. That run
  also had longer relay steps, with which relayed control and a 50 ms interval had 284 ms.
- **Gateway pacing**, at about 2 ms in each direction. It is unchanged.

The changes were tried apart on 8 hosts with 62 servers and a linger of 7.5 ms, one run each. Each row includes the second.

| Change | Main number | Median to `durable`, to the result | Idle cores of 4, leader's host |
|---|---|---|---|
| None | 195 | 135, 51 | 2.13 |
| A period for each peer | 176 | 114, 37 | 1.79 |
| Slices of 0.5 ms, and 5 ms for servers | 156 | 107, 37 | 1.82 |
| Interval 40 ms, gateway passes of 2 ms | 132 | 92, 35 | 1.55 |
| That, with direct control and steps of 2 ms | 127 | 85, 38 | 1.46 |

The first costs 0.3 cores a host, in wake-ups of servers, so their rate is bounded for each core. The long slice for servers only lets
this tunnel preempt them, and lengthened tick gaps on 2 cores, so it was dropped. The shorter interval costs another 0.25 cores and is the
default only above 16 hosts, since smaller clusters meet the target without it. On 32 hosts, steps of 2.5 ms gave 284 ms, and with one
replica group for each machine 265. That a leader's message skips its receiver's period was not measured alone.

## After a loss

A trace of the resume on 32 hosts, in ms from the first unanswered action: the new placement at 2,080, the world running at 2,110, the
median `sync` at 2,200, the median probe's result at 2,450, and the quantile that counts at 2,790. So the engine needs 0.1 s beyond the
timeout. The rest is the replay of two seconds of actions, by gateways and bots that must also serve new ones. I attribute the earlier 3.25 s
to its saturated load machines, and changed nothing in the engine for it. Five later losses took 2.79 to 3.01 s, so the target has no margin.

The first full run then had 214 to 237 ms before the loss, and 391 in the window of the repair. The three replacement replicas had gone
to the three voting managers' hosts, since ties went to the lowest index. They now go to the highest. The rate of a repair also rises
for 32 s, where it had jumped to the maximum after 4: its two sources are the whole quorum meanwhile. The price is up to 12 s more with two copies.
With both, and on other machines, that window had 270 and 268 ms. They were not timed apart.

In the customer's world the resume is bound by the preload instead. One thread loads a shard of 260 MB on a 2-core host that is ticking
and also supplies other shards. That took 1.8 to 2.3 s for seven shards, and 2.7 s for the last, where the timeout leaves 1.6.
Sixteen shards for each server should halve it, and were not tried.

## Tick gaps without real-time priority

Six 2-core hosts at the customer's load took one full snapshot after another. A script changed the threads' scheduling every 10 s, in
three or four cycles. The figures are the gaps above 70 and above 100 ms in about 3,300 ticks, and in the last column 4,500.

| Policy | Adaptive rate | At most 12 MiB/s |
|---|---|---|
| None: background threads at nice 10 | 83, 12 | 23, 1 |
| Slices of 0.5 ms for gateways, stores and managers | 59, 7 | 11, 1 |
| That, and background threads `SCHED_BATCH` at nice 19 | | 13, 0 |
| Background threads `SCHED_IDLE` | 25, 1 | 12, 0, with the slices |
| `SCHED_IDLE`, the slices, and every thread but the tick's 6 nice levels lower | 50, 0 | |
| `SCHED_IDLE`, the slices, and one of 10 ms for the tick thread | 83, 7 | |
| `SCHED_IDLE`, the tick thread pinned to one core and all others to the other | 36, 3 | |

The rate matters more than any policy. The rewrite now starts at its minimum, and slows at a tick delay of 5 ms instead of 20.
`SCHED_IDLE` helps as much at the high rate, and I rejected it unmeasured under saturation: such a thread gets 0.3% of a busy core, an unprivileged
process cannot raise it again, and preloads, compaction and the file system's journal would wait for it. Background threads are `SCHED_BATCH` and keep
nice 10, whose gain is within the noise here. Even pinned, the tick thread waited 0.1 to 0.3 s in each second, for the tunnel.

**None of this removed the gaps, and my first version made them worse.** On 8 such hosts, each with a relay, three alternating runs had
7, 13 and 7 reports of a gap before these changes, and 10, 21 and 35 after. The relay's steps of 1.25 ms had raised its wake-ups by 60%, so it
now polls every 2.5 ms on 2 cores. On other hosts the final code then had 5, 6 and 3 against 2, 6 and 1. A second trial of the policies did not
confirm the slices' gain for ticks: 119 gaps above 70 ms with them, 84 without, and 73 with the other nodes 5 nice levels lower instead.
The gaps are on the hosts that lose 0.1 to 0.25 cores to the hypervisor. There the tick thread runs for 0.5 s and waits for 0.4 s in each
second, with or without these policies. Only real-time priority, or more cores, has fixed that.

## Choosing hosts

Steal time decides the large runs, and it moves. On 32 hosts I discarded the six of 38 with the most, and one of the rest lost 0.6 cores five minutes
later, with the run's only long gap. For the customer's world a 15 s probe chose the hosts. A relay's host that had passed it lost 1.1
cores in the first windows, which had 550 to 890 ms; after the failover, with no rewrite, they had 310 to 410. Nodes leave a relay that is silent, but
not one that is slow. The window of 1,480 ms did not recur, in a run that was shorter and had paced compaction.

## Mistakes of the method

- A cluster directory that was copied without `sync` lost its configuration in a power loss. The deployment guide now says to sync.
- Nodes of one run that outlived it joined the next, which had the same certificate. The new cluster blocked and said why, as it should.
- A partition took 3.7 s to reach all of 372 machines, so the customer's resume time may include a gradual start.
- Such a leftover cluster cost a second run. Each run now has its own certificate.
- `up` ended with a summary whose status had 2 s, so 210 of 272 hosts called a running cluster blocked. It now has the queue's time too.

## With routers, on hosts that were not selected

With relays, the customer's world on 250 selected hosts and 22 relay hosts had 890 ms, a resume of 3.68 s and gaps of up to 202 ms, for 140 s.
1,000 servers on those hosts had 931 ms and 3.47 s. The runs with routers are in the manual.

- **A rehearsal at a tenth predicts correctness, not latency.** With the same load on each host, the median was about 50 ms on 13 hosts and 190 on 125.
  A round waits for the slowest host in each step, and 25 of the 125 lost a fifth of a core or more. No single one was late enough to be emptied.
- **The leader's host also runs servers.** At peak load its commit took 24 ms, against 6 on the same hosts without game time and views. Moving shards off it is untried.
- **Tick gaps at the customer's size are in handlers,** with inflated CPU time and no page fault in the guest, and at times on both servers of a host at once.
  My guess is that the hypervisor had reclaimed cold pages of the 4.6 GB. It is unchecked.
- **An emptied host still ticks,** so its gaps made `peak-250` invalid although no player was there.
- **980 machines** showed that a restarted leader draws a storm of connections ([scaling.md](scaling.md)). On 500 machines neither build rolled back in three kills.
  The killed leader's host retransmitted 1,109, 2,150 and 1,045 segments before the fix, and 134, 930 and 308 after it. So the storm is smaller, and the rollback's absence is not proved.
- **`down` removed every router** before its last snapshots. On 500 machines, both runs then had changes of leader and rollbacks, which I attribute to the direct connections that follow.
  Gateways now close their clients and keep routing, and `down` then succeeded in 3 s.

## Still open

- On 2-core hosts without real-time priority, ticks have gaps of up to 193 ms.
- Loading a shard of 260 MB takes up to 2.7 s, where the failure timeout leaves 1.6.

## The resources of one server

Measured on the virtual machines with a tunnelled network of [performance-cluster.md](../../docs/performance-cluster.md),
as the median of 125 hosts with 4 cores and two servers each. A server had 120,000 objects (2.08 GB), 160 players
with 10 view updates/s each, 320 actions/s, 8,000 cross-server messages/s, and 20 ms of game logic in
each tick, which is 0.4 cores.

| For each server | Steady | During `snapshot create --full` | Provide |
|---|---|---|---|
| Cores: server, game logic included | 0.52 | 0.55 | |
| Cores: gateway with its router, and store | 0.16 and 0.06 | 0.15 and 0.11 | |
| Cores: whole host, tunnel included | 1.35 | 1.5 | 2 with [real-time priority](../../docs/deployment.md#scheduling), else 4 |
| Memory: server | 2.4 GB | | 2 × live bytes, since it may inherit shards |
| Memory: gateway and store | 0.1 GB | | 1 GB, and the rest as page cache |
| Disk space, three replicas at 2:1 compression | About 3 GB, inferred | Up to 8.8 GB, with two full copies and a lost store's share | 6 × live bytes, plus retention |
| Disk speed | | | 100 MB/s, and `fsync` in a few milliseconds |
| Network, sent | 2 MB/s | 13 MB/s | 1 Gbit/s; a restore uses all that there is |
