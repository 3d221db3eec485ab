# A renewal without a leader could take the role `manager` away

**Found by** an independent model tester, as a lead.

**How it showed.** By reading: a spare machine on which the leader had added a standby would get the role `machine`, which cannot run it.

**Cause.** Without a leader, `credentials issue` has only the directory's old topology.

**Fix.** The directory records the role that it gives each machine. Without a leader, a machine that may have a standby keeps it.

**Tests.** `a_renewal_without_a_leader_keeps_the_role_manager`.

**Cost.** One file. Roles that an earlier release issued are not in it.
