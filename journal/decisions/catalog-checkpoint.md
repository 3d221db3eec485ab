# Stores keep a checkpoint of the whole catalog

## Problem

`manager recover` merged a stale catalog with a record of chosen fields. Names, drains, removals and deletions each were a bug before they were
fields of that record. Probations, fatal builds and rollbacks were still lost, and periodic snapshots returned as ones that never expire.
A store that could not read the record gave it up after 30 s, and the names of snapshots with it.

## Decision

The checkpoint is the catalog without eight listed fields, so a new field is included by default. It is opaque to stores. A reconstruction
takes the newest one of the chosen history; the managers' own catalog is one more candidate. An unreadable one counts like a missing store, since
two stores may be the only ones with a confirmed change. Requiring `--accept-data-loss` only when all are unreadable would lose that change silently.

| Question | Choice |
|---|---|
| One file for the placement and the checkpoint? | No. A generation waits for `pins`, and a damaged `pins` hides the history of every layer. One file would make each write of the checkpoint a risk to both. |
| Include the results of commands? | No. Any machine may request snapshots at any rate, and each would rewrite a file on every store. |
| How often is the idle tick saved? | Each minute. The tick that running stores have in memory stays, since it is exact. |
| Derive the complete epochs from the rollbacks? | No longer. They are a field. |

The old record's departing stores are not converted. Until the first new checkpoint, a reconstruction may wait for a removed store with the highest index.

Two mistakes on the way: a reply that waited for a checkpoint never came once a restore had begun another history, because versions compare
only within one (found by a seed). And a fork renamed snapshots that both branches retained.

## Commands run once

A command first reads the catalog's next sequence number, and sends it with each attempt. The leader refuses a request that it has no record of,
if a result from that number on has expired. A reconstruction moves the numbers to `generation << 40`, above any that a lost catalog gave out.
That costs one round trip. Keeping every result for good would have grown the catalog without bound, and would not have survived its loss.

## The procedure

The simulator had its own copy of the command, without the check for a working quorum. Both now run one `async fn` over a trait of eight calls.
A hand-written state machine would have needed a state for each wait of its three loops; the compiler generates the same. The simulator
completes each call before it returns, so it polls the future once.
