# A fourth member counted as a missing replica

**Found by** an independent model tester.

**How it showed.** In a run at full size, `status` nearly always warned that a replica and a copy of the transfer log were missing. Each named group had three whole members.

**Cause.** The warnings and `replica_groups_degraded` asked whether any member was incomplete, which a member that joins to replace another is.

**Fix.** They ask whether fewer members are complete than the group should have.

**Tests.** `a_fourth_member_that_is_copying_causes_no_warning`.

**Cost.** None.
