# The dashboard missed the rollback after a failed `down`, and counted one after a long `down --push`

**Found by** the developer of [the previous fix](patches-count-as-rollbacks.md), by reading.

**Cause.** The leader inferred a saved shutdown from a snapshot within 3 s of the type lock's opening. A `down` can fail while snapshots complete, and a copy can take longer than that.

**Fix.** `down` checks the gateways' suspensions before it sends `AllowTypeChange`. The request says whether every accepted action is saved, and for how long the gateways stay suspended.
The lock stores both. The next cold start is no rollback only if the shutdown was saved, and no snapshot completed after the suspension, which would show an interrupted `down`.
A lock from an earlier release keeps the inference, so an upgrade counts as no rollback.

One case remains: a gateway that restarts between that check and the managers' exit. `down` reports it, but no manager is left to record that.

**Test.** `a_start_after_a_down_with_a_long_copy_is_no_rollback` and `a_start_after_a_down_that_fails_behind_its_final_snapshot_is_a_rollback` run the real procedure in the simulator.
The manager's `builds.rs` has three more.

**Cost.** `down` asks each gateway once more. The catalog has a new optional field.
