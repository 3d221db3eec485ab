# A store with little space rejoined without end

**Found by** an independent model tester of the core.

**How it showed.** The leader added a replaced store to a group, and retired it when it filled, every 6 to 15 s. Meanwhile it removed
periodic snapshots from all stores.

**Cause.** Balancing ignored free space, and retention counted a fourth member that was still copying.

**Fix.** A store takes a replica from a working one only if the group's estimated size leaves it enough space, and its disk has not filled
in ten minutes. Replacements prefer such stores. Retention ignores a member that three whole ones make unnecessary.

**Test.** `a_store_takes_a_replica_from_another_only_if_it_has_space_and_has_not_just_filled`,
`a_further_member_that_fills_while_it_copies_removes_no_periodic_snapshot`.

**Cost.** A store whose disk was freed waits up to ten minutes for replicas.
