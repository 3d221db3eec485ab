# The simulator missed a repair by a store with a flipped bit

**Found by** the simulator: seed 321000295 at 3551e68d, with `--faults file-loss,restore,snapshot,topology-change,drain,disk-corruption`.

**How it showed.** `Replication` failed when a machine had been replaced: one shard seemed to be on one machine.

**Cause.** `Replication` counts all that a store with a flipped bit has written, but read that disk only when the store acknowledged a write.
This store had fetched the last layer of an idle world, which only its status acknowledges.

**Fix.** The disk is also read at each status, for the groups that it reports as whole. An independent model reviewer found that a first version counted every group. At the end, every replica must still be intact.

**Test.** `the_layers_of_a_store_with_a_flipped_bit_count_from_its_next_status`.

**A lead.** That store had found a damaged frame, and reported its groups as whole, since its index still located the blocks. The leader released the retiring store
while the checks could not yet read that chain from the damaged disk. That led to [a bug of the store](../store/writes-follow-damaged-frame.md).

**Cost.** None in the product.
