# The C and C# SDKs could drop a subscription's changes behind a gap

**Found by** an independent model tester, by reading.

**How it showed.** In C#, an exception in `OnChanges` lost the later messages of that delivery, and the subscription's error. In C, a game that polled after its client had stopped got
`Closed` after the messages up to the first gap, and never the rest.

**Cause.** Each read of a subscription ends at a gap, so that the gap precedes its messages. C# caught exceptions around the whole series of reads, and C read once before `Closed`.

**Fix.** C# catches the exception of each call. C reads every subscription to its end before `Closed`. The TypeScript and Python SDKs have one callback for each frame.

**Test.** `test_a_csharp_exception_drops_no_changes_behind_a_gap` and `test_all_changes_precede_the_closure`.

**Cost.** None.
