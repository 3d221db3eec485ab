# A machine that crashed during `down` or its removal was started again

**Found by** a model's review of `bug-down-misses-restarting-machine.md`, and then shown on real processes.

**How it showed.** One node of a remote machine was paused, and all were killed while the command waited for it. `down --machine` and `machine remove` exited with 0, and left no stop marker.

**Cause.** The answer to a probe counted as the confirmation of the `Stop` that followed it. A removal relied on the leader's `Stop` if the machine had answered at the start.

**Fix.** The request `StopMachine` replaces the probe. A node writes its machine's markers, kills the neighbors that do not listen yet, and only then confirms. It exits at the command's `Stop`, or
after 1 s, so an interrupted command leaves no such node running under a marker. A removal always waits for a restart unless the machine confirms.

The first version let a starting node check its marker once it listened. Under load, such a process still existed when `down` returned.

**Tests.** `down_succeeds_only_with_stop_markers_on_a_machine_that_crashes_after_it_has_answered`, `a_removal_stops_a_machine_that_crashes_during_it`.

**Cost.** A new request in the protocol. The removal of a live remote machine takes up to 12 s longer, since one that the leader has stopped looks like a crashed one.
