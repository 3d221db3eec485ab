# Histories

## Problem

Seven reproduced faults of 0d98a56 had one cause: the code compared epoch, generation and term numbers from different
continuations of one snapshot. `manager recover` discarded about 100 durable payments and exited with 0; a late store
merged two timelines into one replica; a second recovery reused connection terms, so every `hello` was refused.

## Options

| Option | Verdict |
|---|---|
| A history id in every layer, watermark and block header | Exact, but changes the block format, every graph search and every fetch. Not built. |
| Random epoch ranges alone | Layers of siblings no longer collide, but nothing detects the fork, so durable actions vanish silently. |
| Random ranges, and a lineage that each store saves before any watermark of a new generation | Built. Blocks and frames stay at format 1. |

A store compares lineages when it gets a placement, and takes no part in one that lacks its newest snapshot. Writes and fetches
[name their history](../bugs/catalog-reconstruction/store-serves-sibling-history.md) too. Two siblings that each ran for a day at 50 cuts a second overlap with a
probability of about 10⁻⁴, and an overlap matters only after an operator has merged both into one lineage.

## Which snapshot a recovery continues

My first plan was the newest `complete` that any store had recorded. That still loses data: gateways hear of a completion at the same
time as stores, and a store records it only with its next frame. What is certain is that two stores had synced each layer. So the
recovery takes the newest epoch of the last generation for which every shard has a path on some store. With all holders but one
heard, that is at least the newest complete snapshot. It may be one that never completed, which is a consistent cut all the same.

A rollback that no surviving store has heard of could have abandoned that epoch, and told clients that its actions were lost. Each
history therefore records its last generation, and a `resume` from a later one gets `session_expired`.

The command asks the stores before it forces a quorum. Forcing first would overwrite the intact logs of managers that return later.

## What a client is told after several restores

The old rule folded over a list of restores, and was wrong once a restore had been undone. The answer is the last common ancestor of
the client's history and the restored snapshot. A model of 500 random restore trees checks it. Outbox cursors needed no lineage:
an event has the same predecessors in every history that has it, so a cursor removes events only if its own is present.

## Wrong guesses

- An empty catalog counted as a branch of its own, and found the real history's layers by number. Six tests on real processes
  failed at once, after the unit tests and the simulator had passed.
- Stores ignored the directive with which a leader withdraws its generation, because it looked older than the last.
- Gateways compared a ticket's connection term with the Raft term. Once the first exceeded 2³⁰, a deposed leader's tickets would have
  passed. Tickets now carry both.

## Checks changed after they failed

Every store now has a `pins` file. `a_mutated_file_yields_the_right_snapshot_or_none` parsed it as frames, and
`a_new_replica_converges_under_load_and_the_retired_one_is_emptied` counted its bytes. Both now leave that file out.

## The lineage, and recoveries

Its epochs start at least 2³⁰ above the last ones, at random, so snapshot ids and object ids differ from those of any
other continuation of the same snapshot. The tree of histories is the *lineage*. The catalog, every store and every backup
have it, and a client's `resume` names its history. It grows by under 100 bytes for each history and is never pruned, since a client,
a store or an `up --restore` from any earlier one may return.

A generation runs only once two stores of a shard have saved its placement. So `manager recover`
finds it. After a recovery, clients connect once the first new snapshot is complete. A store that has reported to a recovery
acknowledges no write for an earlier leader. If a late store alone knows of a recovery that saved nothing, the leader recovers again by itself.
While two other stores are down, that would block the world, so the late store counts as down instead.

## Definition

A cold start, a restore and `manager recover` each begin a *history*, with a random id and the snapshot that it continues.
Its epochs start at least 2³⁰ above the last ones, at random, so its snapshot ids and object ids differ from those of any
other continuation of that snapshot. The tree of histories is the *lineage*. The catalog, every store and every backup
have it, and a client's `resume` names its history.
