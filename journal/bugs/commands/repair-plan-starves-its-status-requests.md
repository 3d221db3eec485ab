# `repair apply` failed with "the leader does not answer" while the leader answered

**Found by** two failures of `concurrent_runs_of_a_large_plan_apply_each_repair_once` on an overloaded host.

**Cause.** Each of a plan's 32 lanes polls the status. The leader queues four such requests for one tool, drops the others, and answers one
in each turn of its event loop. When those turns were slow, every repeat of some lane's request was dropped for 15 s, and the command failed. A repeat was safe.

**Reproduction.** Delays of up to 800 ms in each `fsync` did not cause it, in 4 runs. A delay of 60 ms in each of the managers' `epoll_wait` calls did, in 3 of 3.

**Fix.** The lanes share one request at a time (`admin/shared_request.rs`). A lane gets only the reply to a request that started after its call, so no
status is older than before. The same 3 runs pass. A higher limit in the leader would have kept its work, and let one tool delay the others.
