# A plan that reset an item could leave it destroyed (partly open)

**Found by** a model; it was a known issue without a recorded reporter, after [the fix of their order](recreation-precedes-destruction.md).

**How it showed.** A plan's `destroy` and its `recreate` ran in different epochs. If the source snapshot expired in between, no repeat could bring the item back.

**Cause.** They were two actions with a scan between them, and each round pinned the source anew.

**Fix.** A destruction and the next recreations of its items in the same object run in one handler, which is what `object restore` writes. No snapshot lacks the item, so that needs no scan.
The command also pins every source for as long as it runs. The types of `apply_repairs` are in the stored type hash, so the engine recognizes the pair by its order in a batch, and the new request is unhashed.

**Tests.** `a_destruction_and_its_recreation_apply_together_or_not_at_all`, `an_item_is_destroyed_and_recreated_in_one_epoch`. The longer pin has no test of its own.

**Cost.** One engine message. Such a plan saves a scan.

**Still open.** A recreation in another object, or beyond 1 MiB of one destruction's data, is a second action. The item stays destroyed if its target is destroyed in between, or if the command is interrupted and the source
then expires. Making that atomic needs a move that can restore the old data after a refusal. It was not built: a plan can `move` the item first, and reset it in its target.
