# `manager recover` trusted outdated replica groups

**Found by** an independent model tester of the managers and membership.

**How it showed.** Four of six machines were down while the leader moved every group to the other two, where payments became durable. Those
two were lost, the four returned, and a plain `manager recover` exited with 0 and resumed without the payments. No disk was damaged.

**Cause.** The proof counted the silent holders of each group, in the newest placement that a running store had. That placement can itself
be outdated, and any two silent stores may be the quorum of every group in a later one.

| Option | Verdict |
|---|---|
| A change of groups needs the old group's quorum | Not built. Two failed stores of a group could never be replaced. |
| A placement takes effect only once most stores have saved it | Not built. The world could not run on the one rack that is left. |
| The surviving managers' logs vouch for the placement | Unsound: the lost managers were a quorum by themselves. |
| At most one store of the whole topology may be silent | **Chosen.** Every placement and snapshot is on two stores, so one of them reports. |

**Tests.** `two_silent_stores_may_hold_groups_that_the_others_never_saw`, `a_store_that_was_added_while_the_running_ones_were_down_counts_as_silent`.
The simulator's disaster `lost-quorum` now also replaces groups while
some stores are down, and then offers a recovery only those stores.

**Cost.** After the loss of two machines the command needs `--accept-data-loss`, even if they shared no group, and clients are then told as
after a restore. Stores that were added while every running one was down count only if the cluster directory lists them.
