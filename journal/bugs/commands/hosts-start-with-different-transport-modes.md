# Hosts start with different transport modes

**Found by** an independent model tester of the operator's tools.

**How it showed.** One of four hosts ran in `direct` mode and the others in `relay` mode. No snapshot completed for 32 s, and the world rolled back. Either that host's file differed at a cold start,
or all files had been edited, and it started while the last host with the old mode still ran.

**Cause.** A start adopts the mode of a store only if that has followed a leader, so that a host which missed an edit cannot undo it. A host that has started first, without a leader, is therefore
ignored by the others, and never reconsiders its own mode.

**Fix.** Nodes already report their mode to the leader every 2 s. If it differs, the leader answers with the one that at least half of all nodes have reported in the last 4 s.
The node, and the leader itself, then rebuild their routes as after a change of the topology. The leader's own mode was not taken, because its host may be the one with the outdated file.

**Tests.** `a_host_that_started_with_the_old_transport_mode_changes_to_that_of_the_majority`, `hosts_with_different_files_run_with_one_transport_mode`, `a_majority_needs_recent_reports_of_half_the_nodes`.

**Cost.** One more message type. Such a host's nodes can be cut off for about 2 s after each start, until its file is corrected. If no setting has half of the nodes, none changes.

**Regression.** The new module was declared between `#[cfg(target_os = "linux")]` and `mod stall_monitor`, so the attribute applied to the wrong one. A tester found that by reading,
and b330452a moved it back. Linux builds were not affected, and no test builds for another system.
