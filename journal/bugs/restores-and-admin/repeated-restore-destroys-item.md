# A second `object restore` destroyed an item for good

**Found by.** An independent model tester.

**How it showed.** A plan reset one item's data. A second plan with the same default ticket reset that item and another. Its `destroy` of both was a new repair, but the first item's `recreate` was
`already_applied`, so the item was gone, and `repair apply` exited with 0.

**Cause.** A `destroy` was held back only if the preparation of a later `recreate` had failed.

**Fix.** A `destroy` fails if a later `recreate` of one of its items will not be sent, for any reason. For an applied one, the error says to use another ticket.
The item was lost in the same way if the object of the `recreate` no longer existed, so the preparation now checks that too.

**Tests.** `an_item_is_not_destroyed_if_its_recreation_is_already_applied`, `an_item_is_not_destroyed_if_the_target_of_its_recreation_is_gone`.

**Cost.** One more lookup for each `recreate`. The two repairs are still not atomic: by the code, the item stays destroyed if its source snapshot expires or the target is destroyed between them, or if the game refuses the old data.
