# The leader's own recovery blocked a running world

**Found by** an independent model tester of the recovery fixes, as a lead; shown in the simulator only.

**How it showed.** Two of six stores were dead, and the world ran. A third returned that alone knew of two earlier recoveries, and the world blocked.

**Cause.** The leader started a recovery for that store, and a recovery needs all stores but one.

**Fix.** The leader treats that store as down while the recovery would lack its proof. It still starts one if the world is blocked anyway, or has had under two other
stores for 15 failure timeouts, so that `--accept-data-loss` remains possible.

That alone failed, twice. The store adopted the leader's placement, but kept its own higher generation, and stopped reporting its history. The leader took that for proof of a
stale catalog. So a store now adopts no placement of another history whose generation is below its own.

**Tests.** `a_late_store_starts_no_recovery_that_would_block_a_running_world`, `an_operator_can_recover_a_world_that_needs_the_late_store`.

**Cost.** The late store is out of service, and listed as down, until all other stores but one run.
