# After a handoff from a lossy machine, snapshots waited for that machine's store

**Found by** a model developer, who ran `no_payment_waits_for_a_lossy_router_once_its_machine_is_empty` with other seeds.

**How it showed.** In 11 of 200 seeds, payments in the half second after the handoff took 60 ms or more, instead of at most 30. No router was involved.

**Cause.** The former owner's last writes reached one store only after the handoff had ended, and were refused as unauthorized. That store had a gap,
and counted for no quorum. It repaired the gap only after `MAX_REPLICA_LAG`, a delay that is meant for writes that will still be accepted.
Until then each snapshot needed both other stores, and one of those was on the lossy machine.

**Fix.** Once a handoff's last epoch is complete, a store that lacks it for a moved shard repairs at once. It asks the store on the former owner's machine last.
Accepting the late writes instead would let a server write to shards that it no longer owns, and would still wait for the lossy link.

**Tests.** `a_store_that_misses_the_last_write_before_a_handoff_repairs_it_at_once`. The simulator's test now also runs four of the seeds that failed.
All 200 seeds now pass. It was not shown on real processes.

**Cost.** A store may fetch a few deltas that were about to arrive. One that misses the handoff's placement repairs after the usual delay.
