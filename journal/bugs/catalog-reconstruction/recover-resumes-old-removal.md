# `manager recover` removed machines that were added after an old removal

**Found by** an independent model tester of the recovery fixes.

**How it showed.** The survivor's manager had stopped during a `machine remove`. After the recovery, every machine added since was removed and stopped.

**Cause.** The recovery took the topology from the stores, but kept the old catalog's target topology. Each node that the target lacked counted as departing.

**Fix.** The recovery computes the target again: the stores' topology without the nodes that a recorded removal names. An unfinished removal thus continues, unless
too few nodes would remain. A drain was stale in the same way; it ends if the server has gained a shard since the old catalog.

**Tests.** `a_recovery_continues_a_removal_and_keeps_the_nodes_that_were_added_later`, `a_recovery_repeats_no_drain_of_a_server_that_has_taken_shards_since`.

**Cost.** None. The stores do not record drains, so a server that was undrained but has no shard yet is drained again, and a later drain is forgotten.
