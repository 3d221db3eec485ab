# After a fork the transfer log lacked the abandoned branch

**Found by** an independent model tester, in 2 of 1,900 new seeds.

**How it showed.** Two of three disks went back to an image, and an operator chose the other branch. The stores restarted, and a later restore continued the abandoned branch. Its records were in no log.

**Cause.** A review had assumed that they were only on the disks that went back. The seed's stores did have the deltas. But a fork leaves the end of each branch open in the lineage, so
after a restart nothing showed that those epochs had completed. Readers also did not ask for an abandoned branch, so they reported no gap.

**Fix.** A fork adds the generation ends of every branch to the placement. The first attempt used a branch's last recorded snapshot, and the seed still lacked one epoch: the fork
pins the snapshot from which the branch would have continued. Tools read an abandoned branch up to the next history, and report what they do not find as a gap.

**Tests.** `the_transfer_log_keeps_the_abandoned_branch_of_a_fork`, which was an expected failure, `stores_that_restart_after_a_fork_keep_the_records_of_the_abandoned_branch`, and
`the_branch_that_a_fork_has_abandoned_may_have_records_up_to_the_next_history`.

**Cost.** Each fork leaves one gap of revoked epochs, even if no record is lost. The other seed, in which the log disagreed with that branch's snapshots, was not recorded. [A later one](branches-disagree-on-an-epoch.md) has that symptom.

**Repair.** Stores did not copy an abandoned branch's records, so each lost disk or moved replica cost a copy for good. Repair now asks the other holders for the same epochs as a tool does, and a new member's copy is whole
only after that. What they lack causes no warning, and is requested again every two minutes. The test is `a_new_member_copies_the_records_of_the_branch_that_a_fork_has_abandoned`.
