# A hung patch was not reversed while the machines for the peak were off

**Found by** an independent model tester of operations.

**How it showed.** Three of six prepared machines were stopped for the night, and the new build hung at its start. The world stayed down, and `patch abort` failed.

**Cause.** A reversal needed most of the old servers to be ready, and counted those of the stopped machines.

**Fix.** An old server that is down counts only if its successor has shards.

**Test.** `a_hung_patch_is_reversed_while_half_of_the_prepared_machines_are_off`.

**Cost.** If one machine starts long before the others in that stage and gets every shard, its old server alone can take the world back.
