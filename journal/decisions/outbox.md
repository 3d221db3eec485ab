# The outbox

## The problem

A studio's back end must hear of an event at least once, and never of one that a rollback undoes.

## Options

| Option | Verdict |
|---|---|
| Push to connected services when a snapshot completes | Not built. It needs subscriptions, cursors and retransmission in the gateway, which keeps no state. |
| One queue for the world, fed by messages | Not built. It is the easiest to consume, but a full queue could only drop events or grow: the handler that published has already committed. It also puts every event on one server. |
| **One queue in each zone's object, read by an action** | The event commits with its handler, so a full outbox fails that handler and nothing is lost. Reading reuses sessions, tokens and routing. |

Each row has the epoch in which it was written, and `read_events` stops at the first whose epoch is not
complete. Returning everything and relying on the `durable` notice would also be correct, but only for a
consumer that remembers to wait; this way a provisional result is safe too.

The key is a `UniqueId` and not a sequence number, because a rollback would reuse a sequence number and a
consumer deduplicates by it. Events are stored as JSON text, so no patch can make one unreadable.

The cost is that a consumer polls every shard: 2,000 actions a round at 250 servers. That has not been measured.
