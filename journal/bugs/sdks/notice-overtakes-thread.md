# The notice of a restore overtook an outcome on another thread

**Found by** a model review of [the earlier fix](durable-after-revocation.md), which had left a caveat in the manual.

**How it showed.** One thread of a Rust game read a durable outcome, and stalled before it recorded it. Another thread handled the
notice of a restore, and found nothing to take back. The record then stayed durable. So did that of a C# thread that blocked on `Outcome`.

**Cause.** The Rust SDK did not wait for the code that had read an outcome. The C# SDK waited only for continuations, and only without a synchronization context.

**Fix.** A notice that takes back a durable outcome waits for its readers, and later frames wait behind it. A Tokio task is awaited without a limit until it yields,
which is the order that Python and TypeScript have. Tokio keeps the waker of a `yield_now` until the running poll has returned, so the SDK counts the clones of its own waker.
Every other thread gets 1 s, in steps that a pause of the process does not use up.

**Rejected.** Waiting until the handle is dropped: a temporary handle is dropped before the record, and a stored one never is. No wait can be exact for a thread outside
Tokio, since one that is stalled before its record looks like one that is idle after it. Such a thread can read the outcome under the lock of its records, which is exact.

A completed `Task` runs no code of the SDK when it is awaited, so only its `Outcome` object could change. That would break games that work today: one that takes back its stored outcomes
whose `Status` is `Durable` would find none, and `Result` could become null between a check of `Status` and its use. Another awaitable type would break `Task.WhenAll`.

**Tests.** `a_notice_waits_for_a_task_that_has_read_an_outcome_until_it_yields`, `a_notice_waits_for_a_thread_that_has_just_read_an_outcome`, and its C# twin in `test_threads.py`.
`known_issue_a_notice_waits_for_a_thread_that_stalls_for_seconds` and `test_known_issue_a_stored_csharp_task_accounts_for_a_later_notice` show what remains.

**Cost.** In Rust and C#, such a notice and the frames after it come at least 1 s later.

**Later.** The [outcome stream](../../decisions/outcome-stream.md) replaced these waits and their tests.
