# A machine that had just started got the release of its earlier stop

**Found by** an independent model tester.

**How it showed.** After a stop of the whole world, a machine started and got SIGTERM before the leader had heard its nodes. It printed the earlier final snapshot, got shards during the 2 s of that announcement, and exited with 0. The world rolled back.

**Cause.** The request names only the machine, and the earlier mark ends only once a new process reports.

**Fix.** A supervisor asks every 0.1 s until it is released. So the leader replaces a released mark if a request is its first of that machine, or follows a pause of 1.5 s, and decides again. An id in each request would be exact, but needs a field in the catalog; deciding again is always safe.

**Tests.** `a_machine_that_starts_and_stops_again_does_not_get_its_earlier_release`.

**Cost.** A change of leader just after a release repeats that decision.
