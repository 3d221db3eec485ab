# A push of the original cluster was refused as a clone's

**Found by** an intermittent failure of a backup test on an overloaded host.

**Cause.** A push records the disk ids that the leader knows, and a store reports only to the leader. After an election, the manifest
lacked the id of a store that was down. When the other stores then lost their disks and a restore began a history, no id matched.

**Fix.** Managers report a disk id too. Exempting restores was rejected: a clone whose cold start is blocked can be restored as well.

**Test.** `a_cluster_is_no_clone_if_its_last_store_was_unknown_to_the_leader_at_the_previous_push`.
