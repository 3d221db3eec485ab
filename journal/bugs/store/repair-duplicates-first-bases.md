# A slow store held a new world's bases twice

**How it showed.** On a busy host, new stores held more than their share. With simulated disks of 1 MB/s, repair fetched up to 3.2 MB of a store's 3.6 MB.

**Cause.** Deltas arrived while the first base still waited in the store's bulk queue. Repair took that for a gap, and copied the base from a faster peer.

**Fix.** A shard without a chain is not repaired while blocks of its base arrive or wait for the disk, and for a second afterwards.

**Test.** `a_slow_store_does_not_copy_the_bases_that_their_servers_are_sending_it`.
