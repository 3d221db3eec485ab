# A foreground `up` stopped the world after an error of its own

**Found by** an independent model tester of recovery after damage.

**How it showed.** A full standard output, or one node whose port was taken, made `up` run `down`.

**Cause.** Every error of the wait for the world ended the same `select` as a signal does.

**Fix.** It logs such errors and keeps supervising, since systemd kills the nodes if it exits. One node's error no longer keeps the others from starting, and `up --detach` leaves a supervisor even when it fails.

**Tests.** `a_foreground_up_outlasts_a_node_that_cannot_start_and_a_full_standard_output`.

**Cost.** A foreground `up` exits only if no node starts, or the build cannot read the world.
