# A mistyped `machine readdress` on a follower took effect at a later election

**Found by** an independent model tester, as a lead from reading the code.

**How it showed.** In the managers' unit cluster, three managers started with different new hosts. The first leader committed its own, and its successor replaced them. On real processes, a directory with
a mistyped host kept it for good.

**Cause.** A manager and `topology.json` kept the new hosts until the catalog had exactly those.

**Fix.** A leader commits its own new hosts before anything else. So a manager discards its own once it has applied a change of the current leader, or has a placement from it, and logs a warning if
they differ. A store writes the hosts that a running leader reports to `topology.json`. Discarding them at any committed change of hosts would be wrong: a manager that replays the mistake of an
earlier `readdress` would lose the correction.

**Tests.** `only_the_first_leader_after_a_readdress_commits_its_hosts`, `a_directory_with_mistyped_hosts_adopts_those_of_the_leader`. `a_second_readdress_corrects_the_first` passes with or without the fix.

**Cost.** A `readdress` of one machine while the others run, which the manual does not allow, is now discarded at once. It used to take effect if that machine's manager was elected.
