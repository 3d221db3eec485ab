# The actions that follow a rollback

## The problem

On 64 machines at 132,000 actions/s, `0d98a56` started the new generation 2.0 s after a silent loss, and play resumed after 4.8 s.

## Roofline

About 300,000 actions must run again, whoever repeats them. At an estimated 35 µs each in client, gateway and server, that is 10 core-seconds:
under 0.1 s on the idle half of 256 cores, and about 1 s on the 9 idle cores of one machine that runs `local-250`. Then come four round trips:
attach, `sync`, the actions, and their messages. With [affinity](affinity.md), only the last leaves the machine.

`resume_ms` is a high quantile: the sixth slowest of 40,000 players, if one machine of 64 is lost. The report now
has `sync_ms` and the medians beside it, which separate the backlog from that tail.

With affinity and routers, before the changes below; one run each on 32 cores, with 1 M objects:

| Silent loss of a machine | Median `sync` | Median resume | `resume_ms` (target 2,500) |
|---|---|---|---|
| `peak-64` at 33,000 actions/s | 2,085 | 2,188 | 2,386 |
| `local-250`, whose host took a third of the processor time away | 2,354 | 2,678 | **3,995** |

A profile of the second was flat: no function had more than 3% of the samples.

## The tail was migrations

A backlog of 60 actions includes moves, and a player at a border crosses it several times. Each crossing rejects the actions behind it.

- The source told the gateway the destination, and then answered each rejected action with "ask the home shard". The last answer won, so the gateway
  alternated between home and source until the home had heard of the arrival. `Departed` now outranks those answers for four attempts.
- Each crossing cut the window to 8, which took three round trips to reach 64 again. It is now halved from 64, so only a series of crossings reaches 8.

100 players at 30 actions/s each, 12 ms of delay on every message, and a silent loss. Three seeds, the variants side by side on a busy host, development build:

| | Slowest player's resume less the median's, ms |
|---|---|
| Before | 375 / 233 / 182 |
| `Departed` | 322 / 149 / 172 |
| And a window of 64 after a crossing (fixed in this experiment) | 144 / 147 / 59 |

## The rest was mostly the load generator

`peak-250` on 64 machines then resumed after 2,688 ms, with a median `sync` at 2,246. I suspected the gateways' first retry, since the slowest `sync`
came 170 ms later. Sixteen hosts on loopback showed the same pattern, and temporary logs had no such retry: the gateways were ready 34 ms after the
leader's decision, and 99% of the sessions attached after 108. The clients' repeated actions came hundreds of milliseconds later. A benchmark worker was
sized for half a core in steady state, and then had to repeat two seconds of actions at once.

- Up to four times the workers now run, where cores are free. **That is a gain of the measurement, not of the engine.**
- The leader saw a timeout only at its next review, up to 50 ms later, and then waited 15 ms for further exits. It now decides at the timeout.

| One run each; the changes were not timed apart | Before | After |
|---|---|---|
| 16 hosts on loopback, 2,560 players: median `sync`, `resume_ms` | 2,219, 2,549 | 2,013, 2,163 |
| A quarter of `peak-250` on 16 virtual machines: `resume_ms` | | 2,439 |

A shortened `peak-64` still took 3,241, 2,723 and 2,649 ms, on a machine with a load average of 85 to 150 from other work. In the last run the
generation ran 49 ms after the decision, and nine of ten sessions were attached after 129. I did not trace the rest.

## Not built

- **A gateway that holds and repeats actions.** It saves one frame and one round trip to the client for each backlog, and none of the servers' work.
  But `sync` promises that a lost action has no effect, so every client would need a second kind of action.
- **New actions first.** Actions start in the order of submission. Sending the benchmark's probe first would improve only the figure.
- **Attaching in batches.** A gateway already sends one message to each server. The median `sync` of `peak-64` came 85 ms after the timeout.
