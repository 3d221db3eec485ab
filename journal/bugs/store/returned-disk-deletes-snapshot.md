# Returned disks deleted a named snapshot's last copies

**Found by** an independent model tester of stores and recovery after damage.

**How it showed.** `status` said to bring back a disk. Both stores had run on empty disks meanwhile, and deleted the snapshot when their own
came back.

**Cause.** The leader forgot a retiring store once it had answered that it lacked the snapshot.

**Fix.** While a group lacks a retained snapshot, it keeps every retiring store that is not being removed.

**Test.** `a_retiring_store_on_an_empty_disk_stays_until_a_lost_snapshot_is_found`.

**Cost.** Replicas are not rebalanced until that snapshot is found or deleted.
