# A job that crashes on a thread that it has started costs several rollbacks (open)

**Found by** an independent model tester of the clients.

**How it shows.** A job overflowed the stack of a scoped thread, which cost six rollbacks. On the job's own thread it costs one.

**Cause.** The signal handler finds the job in a thread-local, which a new thread lacks, so only the supervisor reports the end. It took every end by a signal for a kill from outside, of which a job needs six.

**Fixed in part.** The supervisor counts an abort or a fault of the processor as an exit, of which a job needs three.

**Considered, not built.** The signal handler could blame the only running job. But it cannot tell a job's thread from one of the engine or of a library, so any crash elsewhere would quarantine a correct job at once. With two running jobs it could not choose.

**Tests.** `an_abort_and_a_fault_count_as_exits_and_a_kill_does_not`, and `known_issue_a_job_whose_thread_overflows_is_quarantined_by_rollback_1`.

**Cost.** Three aborts from outside that all interrupt one job now quarantine it, where it took six.
