# A plan's `recreate` was decided before its earlier `destroy` had run

**Found by.** An independent model tester.

**How it showed.** A plan destroyed an item and recreated it from an older snapshot. The recreation failed with "still exists", so the item was gone.

**Cause.** One scan for the holders of all recreated items preceded every repair.

**Fix.** A recreation waits for a later round, and so a later scan, while an earlier repair of the plan names its item, in any object. The repairs that share an object or an item with it wait too.
The dry run tracks the holders in its model. The item was lost in the same way if the recreation's source could not be read, so the earlier `destroy` then fails as well.

**Test.** `a_recreation_is_decided_after_the_earlier_repairs_of_its_item`.

**Cost.** One more scan of the world for each such step. A plan that destroys all its items first needs two.
