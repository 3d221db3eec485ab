# The simulator took a snapshot in pieces for lost

**Found by** the simulator, in seeds 92200816 and 92201555 with `--disasters lost-quorum,stale-cold-start,restore-tree`.

**How it showed.** "No store has shard 2 of snapshot …" after a fork, and a restore of a snapshot that the checks had noted as destroyed.

**Cause.** The late store had left a replica group, and had only the last layers of a shard. The old disks had the earlier ones, so the recovery rightly kept the snapshot, and repairs
joined it. The checks read each shard from one disk.

**Fix.** They may join the disks for a snapshot that has completed on some branch. An epoch that never completed must still be on one.

**Test.** `a_branch_counts_whose_store_has_only_the_layers_after_the_fork`.

**Cost.** None in the product.
