# After a rack's outage, a replica group kept two stores in one rack

**Found by** an independent model tester of replica placement.

**How it showed.** One of three racks with five machines each was down for 14 s. After its return, one group kept two stores in one rack, and
`status` had no warning. That rack could hold a snapshot's whole quorum.

**Cause.** Replicas moved back only to even out the stores' numbers of groups. A shared rack was no reason for a move.

**Fix.** Before it balances loads, the leader gives a group that has two stores in one rack a successor from another rack. Neither rule lowers a group's
number of racks, so they cannot alternate. The successor may exceed the mean number of groups by one. Without that limit, the only
machine of a rack would join every group; without the excess, two groups could not exchange racks.

**Tests.** `every_group_spans_three_racks_again_after_the_outage_of_a_rack`, `the_only_store_of_a_rack_takes_at_most_one_group_above_the_mean`.

**Cost.** With racks of unequal size, a new cluster moves a few replicas after its start, and the stores of a small rack have one more group.
