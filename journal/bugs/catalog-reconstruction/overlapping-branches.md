# After a fork, an abandoned branch could supply the chosen one's epochs

**Found by** a model that analyzed the design of histories.

**How it showed.** Only in tests whose two branches draw overlapping epochs. After `manager recover --history`, a store of the abandoned
branch served its own rows. The leader also counted that store's epochs as the chosen branch's, and could continue from one of them.

**Cause.** Layers, inventories and retained snapshots are named by epoch alone. The merged lineage gave a shared epoch to whichever history began later.

**Fix.** The merged lineage gives shared epochs to the chosen branch, and the leader ignores another history's epochs in an inventory. A store that
adopts a lineage drops its layers of every epoch that changes its history. An empty marker file, which is durable before `pins`, keeps them out after a restart.
A history in every block would have needed a new format. Removing the store's files would have lost the snapshots from before the fork.

**Tests.** `a_store_serves_no_abandoned_branch_whose_epochs_overlap_the_chosen_one`, `an_abandoned_branch_stays_void_after_a_power_loss_at_any_time`,
`a_branch_does_not_continue_from_an_epoch_that_only_a_sibling_has`, `the_chosen_branch_keeps_the_epochs_that_an_abandoned_one_has_also_used`.

**Cost.** The abandoned branch's snapshots from the first shared epoch on are not retained. A store that writes a marker drops writes until
its `pins` is synced. A store that has also lost its `pins` cannot tell whose layers it has.
