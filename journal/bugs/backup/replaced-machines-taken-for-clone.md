# `backup follow` took its own cluster for a clone

**Found by** an independent model tester of the operator's tools.

**How it showed.** While `backup follow` ran, all three machines were replaced between two copies. After `down` and `up`, the backup stopped with "this cluster runs on a copy of the data".

**Cause.** A cluster in a new history must have one of the disks that the backup lists. Only a push updated that list, and segments did not.

**Fix.** A segment lists the disks that its copy and the earlier segments lack, and a new disk causes a segment even in an idle world. Only the history that a push has checked adds disks.
Starting a push for each new disk would not do: a running push can take hours, and no other starts meanwhile.

A backup that is only pushed learns nothing between two pushes. If every machine is replaced in that time and the world restarts, the cluster has the same files as a copy on new disks, so it still needs `--take-over`.

**Test.** `a_followed_cluster_that_has_replaced_every_machine_since_its_copy_is_no_clone`.

**Cost.** Segments have an optional field, which older builds ignore. The format's number is unchanged.
