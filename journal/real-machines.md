# Real machines

The problem: everything had run on one machine. A snapshot waits for the slowest of all servers, so the
leader's fan-in, packet rates and stragglers could only be judged on many. The machines were virtual,
with a tunnelled network. [docs/performance-cluster.md](../docs/performance-cluster.md) has each run's
figures. Every comparison here is one run of each side, not three alternating ones.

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

## Left as it is

- Replacement replicas go to the least loaded store with the lowest index, which is on a manager's host.
- Up to 24 servers connect directly and write at once, at nearly a packet for each message. That is what
  caused the 8-machine run's load; `transport.mode=relay` was not tried there.

## Tick gaps during a full snapshot

Five 2-core machines, each with one server of 1.2 GB and no players. The counters cover 25 s.

| Run | Longest gap, ms | The tick thread's wait for a core, s | Steal time, s |
|---|---|---|---|
| No full snapshot | 52–89 | 1.8–4.5 | 0.1–2.1 |
| Full snapshot | 113–275 | 7.8–11.3 | 2.4–8.5 |
| Full snapshot, tick thread at nice -15, two runs | 71–150 | 4.8–9.8 | 0.5–8.0 |

Page faults were the first guess, and are not the cause: there were at most 1,547, all minor. The tick thread waits
for a core, and the hosts' gaps ranked exactly as their steal time did. Priority helps and is not enough. Untried:
a lower priority for the bulk lane's TLS threads and the store, and a rewrite rate that falls when ticks are late.
