# A store whose reads all failed was never replaced

**Found by** an independent model tester of replica placement.

**How it showed.** Every read of two of six stores failed, and their writes succeeded. After 15 `T` no group had changed. The loss of a third machine
then blocked the cluster, although three healthy stores had been free to take replicas.

**Cause.** Only failed writes and hung jobs were disk errors. The store dropped each unreadable layer, repair wrote a copy that nothing read back,
and the store counted as whole again.

**Fix.** Four times in each `T`, a store reads the first frame directory of its eight newest files. Once most have failed for `T`, it reports
`disk_error` and no whole group. So it is replaced, it is no successor, and no retiring store deletes a copy on its account. One bad block fails at
most one file. After any other read error the probe bypasses the page cache.

Two choices protect a cluster whose reads fail everywhere for a while. The store still acknowledges writes, which [a later fix](unreadable-store-counts-for-quorum.md) ended. And the probe always runs: if only a failed
compaction started it, stores that had not noticed the fault yet would replace those that had. [Their recovery](common-disk-error-moves-replicas.md)
moves no replica either. With all six stores unreadable for 25 s, no group changed, and the slowest payment took 3.4 s both before and after the fix.

**Tests.** `a_store_whose_reads_fail_reports_a_disk_error_and_no_whole_group_until_they_succeed`, `a_store_that_starts_with_failing_reads_reports_a_disk_error`,
`neither_one_unreadable_file_nor_a_second_of_failing_reads_is_a_disk_error`.

**Cost.** Up to 64 small reads in each `T`, in an idle world too. A group that has an unreadable store and no replacement for it keeps its retiring stores.

**Limits.** A fault that the page cache hides shows only once
a compaction, a fetch or scrubbing meets it.

**A seed-dependent test.** The probe's jobs change the simulator's random draws, and `no_payment_waits_for_a_lossy_router_once_its_machine_is_empty` failed
on one intermediate commit. Of seeds 1 to 60, four fail it without the probe and six with it, at 60 to 140 ms. The cause was [a gap after a handoff](handoff-leaves-replica-gap.md).
