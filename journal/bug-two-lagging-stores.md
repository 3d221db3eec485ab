# Two slow stores of one group are never replaced (open)

**Found by** a model's review of [the replacement of one](bug-lagging-store-never-replaced.md), and shown only in a test of the managers.

**Cause.** A slow store leaves a group only while the others make a current quorum. No fix has been tried. `machine remove` does finish beside two slow stores.

**Test.** `known_issue_two_lagging_stores_of_one_group_are_replaced`.
