# The benchmark understated the resume after an outside fault

**Found by** the model developer who ran the customer's world on 125 hosts.

**How it showed.** The median player had its `sync` 388 ms after a silent loss, which the failure timeout of 2 s rules out.

**Cause.** The time of an outside fault is unknown, and each of the 80 workers counted from its own first unanswered action. The lost machine had few shards, so most had none for a while.

**Fix.** All count from the first such action of any worker, as the outages already did. The recorded figures of that run were not computed again.

**Test.** `the_resume_after_an_outside_fault_counts_from_the_first_stall_of_any_worker`.

**Cost.** The figure now includes the differences between the workers' clocks.
