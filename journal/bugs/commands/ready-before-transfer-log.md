# `machine ready` succeeded before the machine had the transfer log

**Found by** a model, in review.

**How it showed.** A machine with a new disk was ready as soon as it had the snapshots. A rollout that replaces each disk in turn could then go on to the last copies of the records, and only the timeout of SIGTERM delayed it.

**Cause.** The command asks whether this machine is whole, not whether one may leave, so it does not use the leader's list of obstacles. Its own rule predates the log.

**Fix.** It also fails while its store is one of those that `status` names as lacking a copy, unless that store cannot save the log.

**Test.** `a_machine_with_a_new_disk_is_ready_only_once_it_has_copied_the_records`.

**Cost.** Such a machine becomes ready later, by the time of that copy.

**Not changed.** `machine remove` has its own rule too, which is stricter than that list: every member that can write its log must have the records. All three share `Copies::has_copy`.
