# Inputs, topics and subscriptions

## Problem

A client could send only durable actions, and see only spatial views and events addressed to it. The play page showed the cost:
it polled `inspect` every 400 ms for its own gold, and each step of a walk wrote a session row, a result and a `durable` notice.
A line of chat for 40,000 players would have been 40,000 `notify_player` messages on one tick thread.

Only the chosen options were built. The others were rejected by the arguments below, not by measurement.

## One feed for each gateway

| Option | Cost on the object's server | Verdict |
|---|---|---|
| A stream for each subscriber, as views have | Grows with the subscribers | Views differ for each player; an order book does not. |
| One feed for each gateway, which keeps a replica | Grows with the gateways | Chosen |
| A tree of gateways | Constant | Another hop and another failure to repair, for 22 µs |

The replica also bounds the queue of a slow client. Nothing is queued for it: once its socket drains, it gets the replica's current rows.

Time on the tick thread, median, in a development build on a busy host:

| Step | 8 gateways | 125 gateways |
|---|---|---|
| Publish one line, to one subscriber on each gateway | 2 µs | 22 µs |
| The same to 40,000 subscribers | | 23 µs |
| A tick with 5 changed rows, one subscriber on each gateway | 7.9 µs | |
| The same for 10,000 subscribers | 7.9 µs | 66 µs |

A rule may depend on the subscriber, and must run in the step that encodes the frame. Running it for each subscriber would undo the gain.
A flag at registration would be one more thing to get wrong, and a wrong one leaks rows. Instead the engine notes whether the rule has called
`get_subscriber`. If it has not, its answer holds for the whole gateway.

Frames to clients are JSON, not the views' binary differences. Those encode a change relative to what one client has, which
prevents sharing a frame, and four SDKs would each need another decoder.

## Finding the changed rows

Scanning the epoch's journal in each tick costs as much as all writes of the shard, and ticks do not align with epochs. Comparing a whole
range costs its size. So the table's write path records the keys of watched objects (`world/feeds/changed_rows.rs`). A mask of the watched tags keeps
the lookup off the other writes.

## Topics

The publishing object's server keeps a ring of recent messages, under a random stream id. A client's cursor is a stream id and a number, so it resumes at any gateway.
An unknown stream id gets a keyframe and a gap. The ring does not migrate with its object, since it is not a row: saving it would put chat into
every snapshot. A world's chat therefore belongs on a zone's object, which moves only with its shard.

## Inputs

An input must not run twice or after a later one, although its object changes owners. The first design was a stream id that each owner issues, with unsaved
numbers. A client would then have to learn the new id after each migration, and its inputs would be dropped for a round trip at every zone border.

Instead the last number is a row of the actor. It migrates and rolls back together with the input's effects, so repeating the newest input is always safe.
The connection and the generation serve as the stream id: an input of an older one is dropped. The price is one small changed row for each moving player in each
snapshot, beside the position that changes anyway.

## The credit handler

A credit must not fail, and the engine applies it without game code. Running a handler in that step would give it a way to fail.
So the credit starts a timer in the same commit. Timers are rows, so the handler runs exactly once through migrations, rollbacks and restores.

## Causality

Every frame carries its server's color, which raises the gateway's before a client sees it. The simulator's players act on what they have seen, and each snapshot
is checked for an effect without its cause. With `Defect::SkipActionColor` those checks fail.

## On a running cluster

`chat.toml` and `battle-inputs.toml` with thin LTO, on a quiet 32-core machine that also ran the load generator; one run each, all valid.
Latencies run from an action's scheduled time, so they include the action itself.

| 40,000 players, 12,000 migrations a minute | Chat line, p50 / p99 / max, ms | Gaps or repeats | Cores: servers, gateways |
|---|---|---|---|
| One line a second to all | 49 / 93 / 150 | 0 | 1.71, 1.31 |
| Also each player's balances and items | 48 / 88 / 141 | 0 | 2.01, 1.72 |
| Also 10,000 subscribers of 100 quotes a second, with a p99 of 139 ms | 63 / 107 / 195 | 0 | 2.26, 4.37 |

Each gateway's one thread writes a line to 5,000 sockets, which at [10 µs each](gateway-cost.md) takes 50 ms.

With 240,000 inputs a second, the main number was 86 ms, and the p99 from an input to its view 162 ms; the goal was 150. Without [affinity](affinity.md) it was 128 ms, and with its present limit 141 to 143 ms.
Up to 100 ms of that is the wait for the next view. The crowd's zone takes about 50 s to split into enough cells. A run with a warm-up of 30 s instead of 40, an earlier build and a busier host had a p99 of
1 s for both, and with 20 views a second it was invalid.

## The C library

It wraps the Rust SDK, so there is no fifth implementation of the session's rules. Game engines own their main loop, and their objects are not thread-safe.
So the library has a thread for the connection and no callbacks, and the game polls events in each frame.
