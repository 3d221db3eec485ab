# After a rolling patch, an added server ran the old binary

**Found by** an independent model tester of the operator's tools.

**How it showed.** `server add` for another host gave a server with the unpatched build, which took shards.

**Cause.** `machine restart` links only the existing nodes to the new binary, and keeps the supervisor. That started a node without a link from its own path.

**Fix.** The supervisor gives such a node the link of a neighbor on its machine, servers first.

**Tests.** `a_supervisor_starts_an_added_server_with_the_binary_of_a_rolling_patch`.

**Cost.** None.
