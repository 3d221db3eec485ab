# SIGTERM released the only copies of retained snapshots

**Found by** an independent model tester.

**How it showed.** The three machines of one replica group got SIGTERM, and exited with 0 within seconds. Retained snapshots then failed `snapshot verify`. The transfer log left with them too.

**Cause.** SIGTERM, drains, restarts and `machine safe-to-destroy` each had their own idea of what a machine must hand over. That of SIGTERM knew only the newest snapshot.

**Fix.** All ask `Departures::list_obstacles`, and differ only in a `DepartureKind`. A stop waits for two other copies of each retained snapshot that its store has, and of the transfer log. If the timeout comes first, the groups have their quorums, and only stopping machines have such data, it exits with 1.

The old check also scanned all nodes and groups for each stopping machine, in each reconciliation. Now one pass builds an index, and a machine costs what it holds. That was not measured at 1,000 machines.

**Not unified.** `machine remove` keeps its stricter rule, that every member has everything, because it must also finish for a dead machine. It shares the test for cold rows. `machine ready` describes the machine itself, and the next stop asks the leader anyway.

**Tests.** `a_stop_waits_until_two_other_stores_have_every_retained_snapshot`, `a_stop_waits_until_two_other_stores_have_the_transfer_log`.

**Cost.** The stop of two or three machines of one group takes as long as those copies, up to `failure.drain_timeout_ms`. A cloud that reclaims the disks sooner still destroys the data.
