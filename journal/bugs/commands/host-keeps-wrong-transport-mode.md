# A host kept a wrong `transport.mode` after its file was corrected

**Found by** an independent model tester of the operator's tools.

**How it showed.** After `down --machine` and `up --machine`, or `machine restart`, its nodes had the old mode, and its server could not join.

**Cause.** A start copied the mode of the first node that the leader called up, which was the host's own stopped manager. `machine restart` never replaced `run/routing.json`.

**Fix.** A start takes the most common mode of other hosts' nodes. `machine restart` records the configured mode if it equals that one.

**Tests.** `a_host_with_a_corrected_transport_mode_restarts_with_that_of_the_majority`.

**Cost.** None.
