# Two slow stores of one group were never replaced

**Found by** a model's review of [the replacement of one](lagging-store-never-replaced.md).

**How it showed.** In a test of the managers, two slow stores of five kept all their replicas for 240 s.

**Cause.** The leader took a second slow disk in a group for an overload, and then moved no replica of any group.

**Fix.** Up to two members count as lagging, once each has been slow for 15 `T`. They leave one at a time, and only for a successor with a fast disk.

**Test.** `two_lagging_stores_of_one_group_are_replaced`.

**Cost.** An overload of two disks now moves their replicas. A group of three slow stores still counts as overloaded.
