# A removed machine kept its certificate, and its names were used again

**Found by** an independent model tester of the managers.

**How it showed.** After an interrupted `machine remove` the host kept running and could export the world. A dead host that booted after its removal was accepted under the names of
the next machine, which rolled the world back.

**Cause.** Only the command stopped and revoked the machine, and nothing remembered it once it had left the topology.

**Fix.** The catalog keeps each removal, with the addresses. The leader sends `Stop` to the machine as it drops it, and its driver revokes every serial of each removed machine. Commands and the
leader's standbys skip the removed names, and a repeated command finds the nodes to stop. A new machine also skips the names that the operator's directory has revoked.

**Tests.** `the_leader_stops_and_revokes_a_removed_machine_whose_names_are_not_used_again`. `repeats_of_an_interrupted_replacement_leave_one_successor` expected the reuse of `machine-3`, and now expects `machine-4`.

**Cost.** A node accepts `Stop` from a manager.

**Removals without a record.** An earlier release kept none, and a lost catalog loses it. Machines' indexes only grow, so the leader also revokes every index that is missing below the highest
(`the_leader_revokes_a_machine_that_left_the_topology_without_a_record`). The removal of the highest index leaves a cluster that cannot be told from one that never had that machine. But the directory
that issued its certificate, or ran its nodes, knows the name. `machine add` there skips it, and the leader then revokes the gap (`a_name_stays_unused_after_a_removal_that_left_no_record`).

**Open.** Until then the machine keeps its certificate, and another directory can use its name once more (`known_issue_the_leader_revokes_the_highest_machine_that_left_without_a_record`).
Revoking the indexes above the highest was rejected, also for only the machines that connect: `manager recover`, or a start from old disks, may resume from a topology that lacks a machine which was
just added. That machine may have the newest data, and its revocation would hide the fork for good.
