# A `machine restart` that overlapped another, or an undrain, rolled the world back

**Found by** an independent model tester of the operator's tools.

**How it showed.** The command was repeated while the first still ran. The first undrained the server, the balancer returned its shards, and the second killed it. `machine undrain` during a restart did the same.

**Cause.** A restart drained once, and assumed that the drain lasted.

**Fix.** A restart holds a lock, and a second one of that machine fails at once. It also repeated the drain before each step, until [a lease](concurrent-restarts.md) replaced that.

**Tests.** `a_second_restart_of_a_machine_is_refused_while_the_first_runs`, `an_undrain_during_a_restart_causes_no_rollback`.

**Cost.** None.
