# An outcome from after a restore overtook its notice

**Found by** a model review of [the opposite order](notice-overtakes-thread.md).

**How it showed.** A Rust game recorded a durable action that it had sent after a restore, and only then took the notice from `receive_event`. Epochs are never reused, so the action's
`start_epoch` was above `restored`, and the documented rule took back a valid action. So it did for a C# thread outside the synchronization context.

**Cause.** A notice waits in a queue until the game asks for it, or its context runs. Outcomes did not wait for that. Python and TypeScript have one queue for both.

**Fix.** If the game has ever asked for an event, a durable outcome that follows a notice waits until the game has taken that, for at most 5 s, and then 1 s more.
The C# SDK reads no further frame until `OnSync` has returned, for at most 5 s.

**What remains.** A game that takes the notice later still gets the outcome first. No wait can be without a limit: a game with one loop awaits the outcome before it asks for events, and would hang.
Reporting such outcomes as unknown would do so for ever in a game that has stopped reading events. The SDK cannot tell these games from one that is merely late.
A lower `start_epoch` would pass this notice, but hide the action from the next restore. So only another rule in the game helps, and one exists: a second wait on the handle is exact in any order.

**Tests.** `an_outcome_from_after_a_restore_waits_until_the_game_has_read_the_notice`, and its C# twin in `test_threads.py`. `known_issue_an_outcome_waits_for_a_notice_that_is_unread_for_many_seconds` shows what remains.

**Cost.** After a notice, the first durable outcomes come 1 to 6 s later in Rust, and a frame later in C#.

**Later.** The [outcome stream](../../decisions/outcome-stream.md) replaced these waits and their tests.
