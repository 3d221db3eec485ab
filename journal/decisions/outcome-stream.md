# Each SDK delivers outcomes through one ordered stream

## The problem

A game read an outcome from its action's handle, and the notice of a restore from another channel. It then compared epochs to find the revoked actions.
That rule is right only if the game applies both in the order of the frames, and nothing enforced it on two threads:

- A thread that stalled between reading `Durable` and recording it recorded a revoked action ([notice-overtakes-thread](../bugs/sdks/notice-overtakes-thread.md)).
- A game that read the notice late applied it to later actions, whose epochs are higher ([outcome-overtakes-notice](../bugs/sdks/outcome-overtakes-notice.md)).

Waits of 1 s and 5 s narrowed both races, and [caused a bug](../bugs/sdks/notice-wait-counts-as-silence.md) of their own. Three expected-to-fail tests showed what remained.

## Options

| Option | Verdict |
|---|---|
| Longer or unlimited waits | Not built. A stalled thread looks like an idle one, and a game that awaits an outcome before it reads events would hang. |
| One core shared by the four SDKs | Not built. It would have the same two channels. |
| New variants of Rust's `Event` | Not built. They break exhaustive matches, and that queue must stay bounded for games that never read it. |
| **A stream that the game asks for, whose events name their actions** | Chosen. The order is that of one queue, and the game compares no epochs. Existing programs compile. |

The SDK must now remember every durable action, since any retained snapshot can be restored: 32 bytes each in Rust. A fixed cap would silently drop revocations,
so the game decides with `forget_outcomes_before`. A client without a stream remembers nothing.

The queue has no bound either. Making `submit` wait for unread events would deadlock a game that submits a batch before it reads.

A revoked action becomes unknown at the next restore. Comparing its `start_epoch` with the second snapshot looked exact, but `restored` is the newest surviving
snapshot of the client's own history. If the world continues another branch, it can be below an action that is back.

## Cost

A Rust game that still compares epochs, or a C# game that does so outside its synchronization context, loses the waits, and has to move to the stream.
Notices and later outcomes no longer come 1 to 6 s late.

## Timeouts

Each SDK had its timeouts spread through its connection code. They are now one class without a clock in each language, and `sdk/conformance/timeouts/vectors.json`
specifies all four. Timing real connections would have needed minutes, and tolerances. The extraction found one difference:
Python had not counted the `sync` of a move before it reset a doubled timeout.
