# A renewal without a leader could take the role `manager` away

**Found by** an independent model tester, as a lead.

**How it showed.** By reading: a spare machine on which the leader had added a standby would get the role `machine`, which cannot run it.

**Cause.** Without a leader, `credentials issue` has only the directory's old topology.

**Fix.** The directory records the role that it gives each machine. Without a leader, a machine that may have a standby keeps it.

That record lacks what another directory or an earlier release issued, so `install-directory` also refuses the role `machine` on a host that has a manager's data.

**Tests.** `a_renewal_without_a_leader_keeps_the_role_manager`, `a_renewal_does_not_take_the_role_manager_from_a_host_that_has_one`.

**Cost.** One file.
