# The leader's own recovery blocks a running world (open)

**Found by** an independent model tester of the recovery fixes, as a lead; shown in the simulator only.

**How it shows.** Two of six stores are dead, and the world runs. A third returns that alone knows of two earlier recoveries, and the world blocks.

**Cause.** The leader starts a recovery for that store, and a recovery needs all stores but one.

**Tried.** Deferring the recovery while two other stores are missing and every group has a quorum without the late one. The leader then took that store's generation as
proof of a stale catalog, and blocked all the same. A fix must also exempt the store from that check. The attempt was undone.

**Test.** `known_issue_a_late_store_starts_no_recovery_that_would_block_a_running_world` is expected to fail.
