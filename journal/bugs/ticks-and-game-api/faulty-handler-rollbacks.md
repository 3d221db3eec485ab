# A faulty handler cost repeated rollbacks

**Found by** an earlier measurement, in [the entry on quarantine](../../decisions/quarantine.md).

**How it showed.** A segmentation fault cost three rollbacks for each object, and nine in all. A handler that spins on under half a core stalls another server every `T`.

**Cause.** Only the supervisor saw the fault, and it cannot tell one from an outside kill. The watchdog needs CPU time as evidence of a spin.

**Fix.** The server handles `SIGSEGV`, `SIGBUS`, `SIGILL` and `SIGFPE` from the kernel like an abort, after the earlier action has declined them. A fault costs one rollback for each object, and three in all.

The spin stays open, and so do `_exit` and the out-of-memory killer. On a tenth of a core, a correct handler of 0.3 `T` and an endless one behave alike for 3 `T`. Any earlier verdict quarantines correct handlers, which [happened in 20 of 20 runs](../../decisions/quarantine.md#handlers-that-block) when it was tried.

A later trial let the leader quarantine a handler at the supervisor's first report. `_exit` then cost one rollback, in 5 of 5 runs, so that report is early enough. But it
then follows an outside kill too. An exit status would exclude those, yet not a library's or a signal handler's `_exit` on another thread, which would quarantine a correct
handler. It would not show the out-of-memory killer either, so the trial was not kept.

**Tests.** `a_saved_segfault_is_quarantined_by_rollback_1`, which had not ended after 70 s without the fix.
`known_issue_a_saved_immediate_exit_is_quarantined_by_rollback_1` and `known_issue_a_saved_starved_spin_is_quarantined_by_rollback_1` show what stays open.

**Cost.** A process that faults in a handler ends only after its report.
