# A full snapshot or a drain that did not fit waited for good

**Found by** a model developer, with full disks in the simulator.

**How it showed.** The command got no reply. The full snapshot also stayed in the catalog, where it held back every move of a shard and every patch.

**Cause.** A store drops a base that would take the space of deltas, and its server repeats it. The planner assigns no copy that does not fit. Neither request had a failure.

**Fix.** A store reports a full snapshot whose blocks it has refused for 30 s without accepting one. If the others are no quorum of some group, the leader fails it, and the servers drop its bases.
A drain fails once its machine has had a replica that no store takes for ten failure timeouts. The machine stays drained, so the copies start when there is space.

**Rejected.** An estimate at the start would refuse requests that fit once retention and compaction have freed space.

**Tests.** `a_full_snapshot_that_does_not_fit_is_refused` and `a_drain_whose_replicas_do_not_fit_is_refused`.

**Cost.** The bases that were finished stay, beside the old ones that retained snapshots need. An unfinished one becomes garbage after a minute.

**A lost store counted as one with space,** as a second tester found. With three machines, one down and one full, the request still hung. Only live stores count now
(`a_full_snapshot_fails_if_one_store_is_full_and_another_is_lost`).
