# A damaged segment of the transfer log stayed unrepaired

**Found by** an independent tester once, and then by the checker's `faults` run with seed 1, which failed once in three runs of the whole suite. Thirty-three targeted attempts did not repeat it.

**How it showed.** After `corrupt_store`, `kill_all_and_damage_disks`, `hide_current_replicas`, two restores, `failing_reads` and a restart of store-1, `status` warned for over 60 s that
"store-1 has 2 damaged segments of the transfer log". The run then failed, since it waits for a status without warnings.

**Cause.** The epochs in a segment without a valid index are unknown beyond its first invalid page. The store assumes that it may have any record that the log lacks, from there up to the store's start, of
any shard that it has held since. But repair fetched only the shards that the store still holds. So it took a damaged or torn segment, the loss of a replica group, and a later restart.

**Fix.** Repair also fetches those epochs of former shards, as it already did for an indexed segment and for an archive file.

**Rejected.** Dropping the segment after a timeout could delete the last copy of a record. Ignoring former shards would let a follower pass records that only this segment has.

**Tests.** `an_unreadable_segment_is_repaired_for_the_shards_of_a_group_that_the_store_has_left`. Each seed of the simulator whose log has no gap now also requires that no store keeps an unreadable file of it.

**Cost.** Such a store copies the records of its former groups up to its start, and keeps them until they expire.
