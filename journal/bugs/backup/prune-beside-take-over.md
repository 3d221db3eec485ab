# A prune that overlapped a take-over deleted the new cluster's layers

**Found by** an independent model tester of backups and upgrades.

**How it showed.** A prune was paused before it listed `layers/`. A restored cluster took over, and displaced the old one's higher ids. The prune continued and exited with 0, and a named copy of the new cluster no longer verified.

**Cause.** A prune spared a concurrent push's layers only if they ended above the newest id that it had listed. A displacement lowers the newest id.

**Fix.** Layers are stored by cluster. If a cluster had no copy in its listing, a prune deletes only those of its layers that are 7 days old.
Listing the manifests again was rejected, since a take-over uploads its layers before it writes any marker or manifest.

**Tests.** `a_prune_keeps_the_layers_of_a_cluster_that_takes_over_with_lower_ids`, `the_layers_of_a_cluster_without_a_copy_expire`.

**Cost.** Unused layers of a cluster without a listed copy stay for up to 7 days.
