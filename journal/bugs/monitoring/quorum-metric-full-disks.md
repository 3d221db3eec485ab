# The quorum metric ignored full disks

**Found by** an independent model tester of the guards and monitoring.

**How it showed.** With two of three disks full no snapshot completed, and `replica_groups_below_quorum` was 0.

**Cause.** The metric and the dashboard counted a store that holds its data, whether or not it can write.

**Fix.** They apply the conditions of the leader's warning.

**Tests.** `full_disks_count_against_a_replica_groups_quorum`.

**Cost.** None.
