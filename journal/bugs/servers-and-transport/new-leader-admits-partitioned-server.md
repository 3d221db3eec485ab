# A new leader admitted a partitioned server, which cost another rollback

**Found by** an independent model tester of the core, in two ways.

**How it showed.** A lasting partition kept one server out. The leader's machine then crashed, or paused for 0.85 s. The server became a member again, got shards, and caused a further rollback.

**Causes.** Bans are in the leader's memory. A rollback took any server without probes unless this leader had banned it. And a candidate had to reach only the members that had already reported to the new leader.

**Fix.** A rollback skips the probes only for the new process of a member. Any other server must also reach the members that have not reported yet, or that have restarted in a running world, until those count as lost.

The tester then found a third way: a patch made every ready standby a member, also that of a banned server. Only the standbys of members now join in the swap.
A second tester found that this also kept old servers out of a hung patch's reversal, which is now exempt. That has no test of its own.

**Tests.** `a_patch_admits_no_successor_of_a_partitioned_server`, `a_rollback_just_after_an_election_does_not_readmit_a_partitioned_server` and `a_new_leader_admits_no_server_before_every_member_has_reported`, in the simulator.

**Cost.** A server that returns in the last moments before a rollback gets its shards from the balancer, and not from that rollback.
