# A removal dropped a misreading store that had a snapshot's last copy

**Found by** an independent model tester of the stores' fixes.

**How it showed.** Reads of one store's archive had a flipped bit, and the other two stores lost their disks. `machine replace` of the first exited with 0 after 5 s.
When the misreads ended, a named snapshot had no replica. With `EIO` instead of wrong bytes, the command waited.

**Cause.** A store answers that it lacks a layer that fails its checksum, although it keeps the bytes and reads them again. The leader kept a departing store only if that had not answered.
While another member of the group had failed, the leader dropped a departing store with a failing disk without any such check.

**Fix.** A store reports `has_damaged_data`. While a member lacks a pinned snapshot, a running store stays if it reports that, or a copy of the snapshot (`manager/last_copies.rs`).
`status` and the command name the snapshots. Leaving the fetch unanswered was rejected: it would slow repairs, and could hide a lost snapshot from `status` and `snapshot restore`.

**Tests.** `manager/tests/placement/last_copies.rs`, and `a_store_reports_damaged_data_until_its_misreads_end`.

**Cost.** One more field in a store's status. If the damage is permanent, the removal waits for `snapshot delete` or for the store to stop, even if that damage is unrelated to the lost snapshot.
