# A store's refill was quadratic in the retained snapshots

**Found by** an independent model tester of the documented limits.

**How it showed.** With the 318 snapshots that a cluster retains by default, the refill of 22 MB took 212 s.

**Cause.** A repair fetches one layer of one shard. After each, `schedule_repairs` listed and sorted every missing pair of a shard and a snapshot.

**Fix.** It lists a shard's pins only up to the first that has not failed, and starts at the first that was missing. Once in each heartbeat period it searches from the start again.

**Test.** `a_refill_schedules_one_pin_of_each_shard_at_a_time` bounds that list. In the tester's script, with 192 shards, the refill takes 2.6 s of CPU time for 32 snapshots and 27.1 s for 318, on a busy host.

**Cost.** A store notices a lost pin up to 100 ms later.
