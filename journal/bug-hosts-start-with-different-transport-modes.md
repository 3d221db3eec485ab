# Hosts start with different transport modes

**Found by** an independent model tester of the operator's tools.

**How it showed.** One of four hosts ran in `direct` mode and the others in `relay` mode. No snapshot completed for 32 s, and the world rolled back. Either that host's file differed at a cold start,
or all files had been edited, and it started while the last host with the old mode still ran.

**Cause.** A start adopts the mode of a store only if that has followed a leader, so that a host which missed an edit cannot undo it. A host that has started first, without a leader, is therefore
ignored by the others, and never reconsiders its own mode.

**Open.** No fix has been built. A host could pass on a mode that it has adopted, which would end the second case. The first needs a host to restart its nodes with the leader's mode.

**Tests.** `known_issue_a_host_passes_on_the_transport_mode_that_it_has_adopted_without_a_leader`, `known_issue_hosts_with_different_files_start_with_one_transport_mode`.
