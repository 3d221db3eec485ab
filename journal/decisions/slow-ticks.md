# Tick gaps on a host that loses CPU time

## Problem

Five minutes on 64 virtual hosts had 550 gaps above 100 ms. The median one took 119 ms, with 105 in handlers, 69 of CPU time and 25 in the run queue. A tick's own work is about 25 ms.

| If each of those gaps had | Gaps that remain |
|---|---|
| No time in the run queue; half of it | 244; 340 |
| At most 32 ms of CPU time | 156 |
| 10 ms less in all | 364 |

**The CPU time is not explained.** I looked for work that a late tick adds. Missed ticks run only while a tick has taken under 30 ms, the benchmark repeats no game logic, and its
transfers and the queued work of a doubled gap come to about 10 ms, by the normal ticks' profile. My guess is stalls that the hypervisor does not report as steal time. A second, untested guess: the benchmark's
game logic reads the thread's CPU clock every 5 µs, which takes the run queue's lock, so a virtual core that loses its time may stop another. The log line of a gap now tells the tick's tasks from the queued work.

The run queue's fifth of a gap fits the [boost's breaks](round-latency.md), which last a third of its time.

## Emulation

Two of six servers with the customer's load, a store and a gateway were confined to four cores. A real-time thread took half of each core in random bursts of 4 ms on average, and a tick thread that it found there
could not leave. Threads at nice -10 stood for packets: one bound to each core with 7% of it, and two free ones with 20%. Each run took 30 s, and the variants alternated on a busy machine.

| Variant | Gaps above 100 ms | Above 80 ms | Bound packets that waited over 30 ms |
|---|---|---|---|
| Before | 24 / 21 / 17 | 103 / 101 / 92 | 0.3% |
| The tick's remaining work is extrapolated from its shards so far, and one stalled tick does not end the planning | 21 / 11 / 19 | 88 / 99 / 91 | 0.3% |
| And one break in four while the predicted gap exceeds 75 ms | 7 / 5 / 4 | 61 / 53 / 61 | 5.5% |
| And that prediction starts the boost too | 6 / 3 / 4 | 57 / 62 / 56 | 4.9% |
| And no break for 40 ms | 6 / 8 / 3 | 56 / 52 / 54 | 8.4% |

Every round waits for those packets, so the breaks now return once the gap has passed 100 ms, when nothing is left to gain. Runs of 35 s then varied the threshold:

| Fewer breaks from a predicted gap of | Gaps above 100 ms | Packets that waited over 30 ms |
|---|---|---|
| 75 ms | 5 / 8 | 4.7% |
| **85 ms** | 7 / 9 | 2.9% |
| Never | 14 / 20 | 0.4% |

The prediction alone shows no clear gain; the boost needs it. The earlier boost was not kept, since its gain is within the noise. **None of this has been timed alone on real hosts,** where the trade between gaps and rounds may differ.

## Failed attempts

- The first emulation showed no gain for any variant, and up to three times the gaps with the earlier boost. Its booster counted six servers on four cores, and so paused for two thirds of the time. The customer's hosts have two.
- `customer-slice` [seemed to have regressed](cost-of-the-ninth-release.md), and I blamed the missed ticks of shards that wait for their mirrors. A build gave queued work no time during such ticks.
  With objects of 6 kB on a quiet machine, `051e3d73` had longest gaps of 52 / 57 / 52 ms, the build without that rule 61 / 52 / 53, and the build with it 72 / 55 / 63 and a resume that was 30 ms longer.
  The last always ran second, and had the new prediction too. No logged gap had a missed tick, and the rule was dropped. The longest gap is usually the first tick after the rollback, with 17 to 28 ms in the run queue.

## Not built

| Option | Why not |
|---|---|
| No queued work in a tick at risk | It is about 1.5 ms of a normal tick, and would delay the results of the actions that set the main number. |
| `SCHED_DEADLINE`, in which the kernel times the breaks | It needs `CAP_SYS_NICE`, and leaves a core idle during each break. |
