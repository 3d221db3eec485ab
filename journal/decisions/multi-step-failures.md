# Failures in the later step of an exchange or a creation

## Problem

A model tester who wrote a game against the manual got three wrong results.

| Steps | Result |
|---|---|
| Quarantine the continuation of a craft, act, and release it | The call's row was gone, and with it the key of the escrow that held the fee. |
| Quarantine the handler of a new object's first message, and sign up | A durable success, an empty object, and no error anywhere. |
| A continuation refunds, and returns `Err` | The refund was discarded. |

## Continuations

| Option | Verdict |
|---|---|
| Fail `call_then` while its continuation is quarantined | Not built. Calls that are under way are still lost, and those are the ones whose continuation ended a server. |
| Keep the reply in the inbox | Not built. Every snapshot would store the whole backlog again, for as long as the quarantine lasts. |
| Pay the reply's assets in, and store its value in the call's row | Not built. The player could spend the guild's ore before the continuation decides whether to return it. |
| **Store the whole envelope as a row of the object, and send it again** | Chosen. Rollback, migration, the audit and the patch check already handle rows with envelopes, and the inbox schedules the slow ones. |

A tick examines at most 256 such rows, and one for a handler that is quarantined on all objects. The price is that the action stays pending until the release.
Eight pending actions would fill the gateway's window after a migration and block the player, so a timeout now widens that window.

A continuation that runs and panics was at first lost. It now [runs again from a timer](../bugs/ticks-and-game-api/panicking-continuation.md).

## Creation

`create_object_with` runs a closure on a staging buffer of its own, over an empty object, and adds that buffer to the creator's on success.

Running the first message of `create_object` inside its creator would have fixed existing games without a change, and was the first plan. It breaks three things
that the manual allowed: a first handler that reads its creator's new position, a chain of objects that each create the next, and one handler that
creates hundreds of objects with slow initializers, which would end its server. So that message stays asynchronous. It waits like a continuation, and a final failure
becomes an outbox event, because the back end that signs players up reads those, and a log line is limited to one a minute.

Failing `create_object` at once under a quarantine was at first unconditional. That lost a continuation which creates an object, so work that is under way now succeeds.

A row marks the object until then. A new kind of message would have been simpler, but needs a new block format.

## Tests

`tests/exchanges.rs` and `tests/creation.rs` in `worldcut-core/src`, `quarantines.rs` in the simulator, and `crates/worldcut/tests/exchanges.rs` on real processes.
