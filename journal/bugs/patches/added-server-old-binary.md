# After a rolling patch, an added server ran the old binary

**Found by** an independent model tester of the operator's tools.

**How it showed.** `server add` for another host gave a server with the unpatched build, which took shards.

**Cause.** `machine restart` links only the existing nodes to the new binary, and keeps the supervisor. That started a node without a link from its own path.

**Fix.** The supervisor gives such a node the link of a neighbor on its machine, servers first.

**Tests.** `a_supervisor_starts_an_added_server_with_the_binary_of_a_rolling_patch`.

**Cost.** None.

**During a prepared patch.** Another model tester found that the neighbor could be a standby: in every second live patch the standbys have the lower names. The new server then ran a build that was never activated.
The supervisor now prefers a server whose executable is not that of the directory's last `patch prepare`. `a_server_that_is_added_during_a_prepared_patch_runs_the_active_build` shows it.
A machine without a server has no such neighbor, so after a live patch its new server gets the replaced build, and `status` names it as refused until `machine restart`. The patch's executable was never installed on that host.
`known_issue_the_first_server_of_a_machine_runs_the_build_of_a_live_patch` is expected to fail.
