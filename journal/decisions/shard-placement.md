# Shard placement: memory limits and concurrent handoffs

## Problem

- Only a probation for slowness checked memory. Failovers, drains and refills did not, and the gateway read the root control group.
- Probation for crashes had no capacity limit, and a failover preferred one assignable server to any number on probation. So one of eight got all 32 shards.
- One handoff ran at a time. On 63 hosts, two slow machines waited 19 and 27 s behind a paced refill.

## Memory

`MemoryPlan::place_shard` chooses every target. It subtracts the moves under way from the available memory that gateways report.

| Question | Choice |
|---|---|
| The size of a shard | 1.25 times its live bytes, and 1 KiB for each object. That covers both earlier measurements: 860 bytes of overhead for objects of 820 bytes, and 2,800 for 16,900. The old factor of 2 would refuse the drain of one zone of three on servers that are sized as recommended. |
| A lost server's sizes | The leader keeps each shard's last report. A new leader takes the mean for one that it has not seen, and knows none at a cold start. |
| A preload in progress | It counts in full until the target reports it as finished, although a part is in the measurement already. That errs toward waiting. |
| A failover that fits nowhere | It waits, and `status` names the shards. Loading them anyway would have the kernel end another server, whose shards would fit even less. |

A probation of any cause ends when the rest are 95% busy, or too few. For crashes half of the servers are enough, so that one of two can still be kept empty.
The cost: in a saturated cluster, a server that keeps crashing is refilled each time.

## Concurrent handoffs

| Option | Verdict |
|---|---|
| Add new moves to the one handoff | No new field, but all wait for the slowest preload, and a stream of drains starves the first. |
| A last epoch for each move | Ownership, markers and the stores' authorization would all need more than two owner tables. The last cut takes about one snapshot, so it would gain little. |
| Concurrent preloads, and last cuts in turn | Chosen. `Placement::handoff` is still the only one that changes an owner. |

The first two were rejected by reasoning, and not built. An evacuation also cancels the balancing moves, and is not divided into batches
of 512 MiB with pauses of 5 s: those stood in for a memory limit.

## The last snapshot of a lossy machine

With 15% of its messages lost, one simulated machine was left 1.9 s after the verdict, of which the preload took 15 ms. A delta had waited 250, 500 and
1,000 ms for its retransmissions. I tried a timeout that stays at 250 ms for the first second (`f2d5673b`). Over 200 seeds, the time from the fault to the empty machine
had a median of 2.2 s before and 2.25 s after, and a maximum of 3.3 and 3.2 s. It also made snapshots on rate-limited disks lag beyond their test's limit, so I removed it.

## On real processes

Seven machines with small shards ran on one overloaded host, in a `dev` build. One server delayed its messages by 250 ms, and two others were drained
at its verdict. It was empty 1.89, 1.05 and 1.85 s after `status` showed the verdict, without a rollback. Large shards were not measured.
