# The drain of a machine without servers moved nothing

**Found by** an independent model tester.

**How it showed.** `machine drain` printed `Drained`, but the vote and the replicas stayed.

**Cause.** A machine counted as drained if all its servers were, and the command sent one request for each server.

**Fix.** Such a machine is drained under the name of its gateway. The catalog's set of drained nodes holds that as it is, so no format changes.

**Tests.** `the_drain_of_machines_without_servers_moves_their_votes_and_replicas`.

**Cost.** None.
