# The C# SDK counted its own wait for a notice as the gateway's silence

**Found by** an independent model tester of [that wait](notice-overtakes-thread.md), as a lead. A scripted gateway confirmed it.

**How it showed.** The frame loop stalled for 3 s at the notice of a restore, and the client left a gateway that was answering.

**Cause.** The reader waited 1 s for other threads, and then for `OnSync`, inside the task that the silence timeout limits.

**Fix.** The client reports a `sync` after that task has ended. The next timeout starts after the report.

**Test.** `test_the_wait_of_a_csharp_notice_does_not_count_as_silence` fails without the fix.

**Cost.** A gateway that fails during the wait is left that much later.
