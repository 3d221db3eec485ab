# Mirrors while a full set is due

## Problem

A dense shard that has moved sends one full set in each round, twice over. A neighbor whose set was postponed got only removals, so its mirrors
were up to 4 s old. And an object that left the moving shard and was then destroyed stayed in views for about 2 s.

## Lag

| Option | Verdict |
|---|---|
| Send all sets in one round | Rejected earlier: it stretches a tick gap. |
| Page the sets by id, and send each change as a whole copy meanwhile | Not built. If every object moves, that copies all of them for each neighbor in each round. |
| **Send the ordinary delta, and let the neighbor apply it to whatever copies it has** | Chosen. It costs what a steady round does, and replaces the packet for removals. The full set still makes the copies exact. |

The old owner's last packet is now a whole round without full sets, and a delta whose base was lost is applied in the same way.

## The destroyed object

An earlier attempt had not reproduced this. It needs an observer in a *third* shard. That shard's copy came from the moved shard, whose new server
did not know of the departure, and so never removed it.

| Option | Verdict |
|---|---|
| Transfer the departures in the handoff | Not built. The new server drops packets until it has loaded the shard, so both the departures and the notices that end them would need a buffer. |
| **The object's new shard notifies every neighbor that could see its arrival and cannot see it now** | Chosen. It needs no state from the source, and also covers an object that walks out of sight. |

## Tests

`mirrors_are_exact_after_every_round_while_a_dense_shard_moves` and `an_object_that_leaves_a_moving_shard_and_is_then_gone_disappears_within_a_round`.
