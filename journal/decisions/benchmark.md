# The benchmark and its checker

## Problem

One command has to produce the main number and decide whether a run kept its promises, from 100
players on two cores to 160,000 on several machines. A process may hold 20,000 sockets, an export may
have 30 million objects, and on real machines neither the clocks nor the faults are ours.

Only the chosen designs were built. The alternatives below were rejected on paper.

## Recordings

Each worker writes a file of entries: one for each durable economic action, and one summary with its
histograms. Files merge by concatenation, so one machine and many use the same code.

- *Keep every action's times, and compute all figures afterwards.* Simpler, but 29 million records for
  the customer's workload. Histograms per window are exact enough (three digits).
- *Keep only a net change for each character.* Smallest, but it can predict only the final snapshot, and
  cannot revoke part of the history after a restore. Records with an epoch can do both.

Measured with 40,000 players and 80,000 actions/s, on a shared 32-core machine with a load average of
about 100: 6 workers, 2.4 cores, 1.2 GB, and about 1 MB of recording a second.

Machines start together through named snapshots, because the cluster is the only thing that they
share. On one machine the first version sent "start now" down a pipe. A worker's clock then lagged by
the pipe's delay, and one report had a resume time of -1 ms. The order now carries the start time.

## Actions that span a cut

An action whose result has an epoch above snapshot `S` may have started in `S`. After a restore of `S`
it finishes with a result that no client sees. Each record therefore has a floor: the newest snapshot
known to be complete when the action was sent. If `floor < S < epoch`, both parties are left out of the
comparison. On slice.toml that left out 35 and 66 of 288,000 characters in the snapshots under load,
and on format.toml 1,419 and 353 of 18,000. Searching the subsets of such actions for one that matches
would cover them too, but is exponential for a hot character.

## Which windows count

An action that is scheduled just before a crash is lost, and takes seconds. In the window that
scheduled it, it raises a p99 that has no outage. Extending the outage back to it would exclude twice
as many windows, and on small.toml could exclude both. Such an action counts in the window in which the
rollback interrupted it, so every action is in some window, and only true outages are excluded.

## Resume times

At two actions a second, with a Zipf distribution, 99% of players take seconds to act at all, which
would hide a recovery of 115 ms. Hence the probes. After a rollback all players probe. After other
events only 1,000 do, since 40,000 probes are half a second's load in a window that counts.

## Wrong guesses

- The first run showed background rates of 101.9%. I blamed the timing of the counter readings, and
  changed them to use each result's arrival time. Then slice.toml on an overloaded machine showed 108%.
  The cause was in the engine: a late server adopted the highest reported tick and then ran its overdue
  ticks, and the others adopted its tick in turn. World time ran fast. With that fixed, format.toml
  under a similar load showed 98.9%.
- Counting each result in the second of its arrival gave 98.4% for a healthy run whose last burst was at
  its end. A result within 1 s now counts in the second that scheduled it.
- Bots took any frame as a sign that their gateway was alive. A gateway that was cut off together with
  its machine's server kept sending that server's results and updates, so they stayed until the
  partition healed (4.2 s). Only `sync`, `durable` and `pong` prove contact with the leader.
- I expected an idle thread's oversleep to explain tick gaps on a busy machine. With a load average of
  200 it was 18 ms while tick gaps reached 216 ms: the scheduler favors threads that mostly sleep. It
  shows only stalls of the whole machine.
- An absolute `move` would have taken a bot back after each background migration, which cancels a
  hotspot's `inbound_fraction`. Moves are relative.

## What the fault scenarios found

The 132 scenarios ran four times on a shared 32-core machine, and nine to sixteen seeded random
sequences of events, 50 s each, ran beside the last three passes. No run broke a rule about assets, outcomes or `durable`.

| Pass | Conditions | Not valid |
|---|---|---|
| 1 | load average about 130 | 19: 16 on speed only, the second finding below, and 2 because a killed node's port or directory was still held when its lock was free |
| 2 | up to 235, beside a benchmark with a higher priority | 56: 52 on speed only, the first three findings below, and one rollback for a server that was silent for 2 s in a run with 172 long tick gaps |
| 3 | up to 330, the same | 85, on speed only |
| 4 | a scheduler group with priority, 16 at a time | 1: the last finding below. The nine random sequences were valid |

- The watchdog aborted three servers that were only waiting for a CPU, which caused two rollbacks. It
  now counts the process's CPU time.
- The checker called a rollback just after a restore stale, because it compared the base with notices
  that the restore had revoked. It now compares it with the restored snapshot and the notices since.
- A `full_snapshot` that a rollback abandoned counted as a failed event. It is a legitimate outcome.
- A background rate was 97.7% in a run that had only 2 s of readings outside faults: 46 ms short, which
  is one tick. The allowance of two ticks was computed from the run's quiet time, and not from the time
  that the readings covered. Computing it from the readings made that run valid, but the review of the
  change found that it passed 90% over one second and 96.7% over the run in question, for the players'
  rates too, which no tick quantizes. Both allowances are gone: the bound is 98% over any time, and such
  a run is invalid. Dividing by the zones' own tick counts would remove the error, but would hide slow
  ticks (98% of 19.8 ticks/s is 97%).

One random sequence in pass 3 stalled some players for 23 s after a `stale_disk`. With priority the
same sequence was valid, and its longest resume time was 6.9 s, while two of the three racks were down. I did not
establish that starvation alone explains the 23 s.

## A false report of a wrong balance

A run that collapsed under overload reported `history` beside `unfinished_actions`. Only actions with an outcome were
recorded, so one that a snapshot held and no client had heard of looked like missing gold. Pausing every gateway of
`small` for good gave the same two reports, for 6 characters. Unfinished actions are now recorded as unknown: that run
reports only them, and still checks 2,278 characters. The collapsed run itself was not kept; two later ones at that load matched their history ([overload.md](overload.md)).

## Low rates in short runs

One of 298 fault scenarios was invalid with 116 of 120 spawns, and one other low rate. It had no rollback and no tick gap outside its pause.
Each of its 24 zones rounds its own share down, which by calculation moves the total of two spans by up to 2. A reading that comes a tick early
loses 1 more. Together they could give 116, but we did not confirm it. Evenly spaced phases, instead of the golden ratio's, removed the first error only among zones at the same tick. [Both are now measured, and fixed](../bugs/tests/background-rates-missed.md).
