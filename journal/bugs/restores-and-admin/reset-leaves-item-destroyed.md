# A plan that reset an item could leave it destroyed

**Found by** a model; it was a known issue without a recorded reporter, after [the fix of their order](recreation-precedes-destruction.md).

**How it showed.** A plan's `destroy` and its `recreate` ran in different epochs. If the source snapshot expired in between, no repeat could bring the item back.

**Cause.** They were two actions with a scan between them, and each round pinned the source anew.

**Fix.** A destruction and the next recreations of its items in the same object run in one handler, which is what `object restore` writes. No snapshot lacks the item, so that needs no scan.
The command also pins every source for as long as it runs. The types of `apply_repairs` are in the stored type hash, so the engine recognizes the pair by its order in a batch, and the new request is unhashed.

**Tests.** `a_destruction_and_its_recreation_apply_together_or_not_at_all`, `an_item_is_destroyed_and_recreated_in_one_epoch`. The longer pin has no test of its own.

**Cost.** One engine message. Such a plan saves a scan.

**Another object.** A recreation in another object, or beyond 1 MiB of data, stayed a second action. The item stayed destroyed if its target was destroyed in between, or if the command was interrupted and the source
then expired. The destruction now sends its assets to the target, whose one handler destroys them and recreates the items. A refusal refunds them unchanged, as that of a move does.
A destruction that one such action cannot cover now fails before any effect: several targets, too much data, or another repair of the item in between. Several targets would need a commit among them.
`object restore` splits its destructions to fit.

**Tests.** `a_destruction_is_undone_if_its_recreation_in_another_object_fails`, `an_item_is_destroyed_and_recreated_in_another_object_in_one_epoch`, `a_destruction_fails_unless_one_action_can_recreate_its_items`, `large_items_are_reset_by_several_destructions`.

**Cost.** A second engine message. The transfer log has a send and a receipt before such a destruction, and some plans need a `destroy` for each target.

**Currency in the same `destroy`** went to the other object, which destroyed it. A second tester found that `object restore` read that as a payment, and took the amount from that object.
The currency now returns, and the source destroys it (`a_reset_in_another_object_records_no_payment_to_it`).
