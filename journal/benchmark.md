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
