# `machine restart` killed a drained server that had shards again

**Found by** an independent model tester of [the restart's lease](concurrent-restarts.md).

**How it showed.** Every other server failed during a restart, so the rollback used the drained one. The restart then killed it, which cost a second rollback.

**Cause.** The lease had replaced the drain before each step. That drain had also waited until the servers were empty.

**Fix.** Each step does both.

**Test.** `a_restart_drains_a_server_again_to_which_a_rollback_has_given_shards`.

**Cost.** A few more requests for each step.
