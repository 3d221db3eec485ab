# `manager recover` lost a durable payment although a sync marker proved that a file was missing

**Found by** an independent model tester of the stores' sync markers.

**How it showed.** The managers' disks and one store were lost. Another store lacked its newest `.log`, as after `fsck`, but had its `.log.synced`.
`manager recover` exited with 0, and a payment was gone.

**Cause.** A store removed a file before its [marker](lost-write-taken-for-torn.md), so a start had to take a marker alone for an unfinished removal.

**Fix.** Markers are removed first, with one directory sync for each batch. A start scans a missing file whose marker is not empty as a file of no bytes,
and so reports `read_error`. The marker gets its first byte after the directory sync that makes the file's name durable, so an interrupted creation leaves an empty one.

A directory sync before the marker's creation would need no such byte. But each file's first write would take three syncs, and a slow disk would count as failing sooner.

A store's `disk_bytes` includes the markers, and its garbage fractions do not. My first version also left them out of the store's own test for low space, which
had always omitted `pins`. The store then stopped freeing space while its status still said that it was low, 29 bytes short. Both now use one number.
`a_store_that_pins_have_filled_leaves_a_reserve_and_recovers_when_they_are_released` showed that.

It also removed the files if the directory sync had failed. A power loss then brought only their markers back, and `manager recover` refused
a store that had lost nothing (simulator seed 291000437). Such a removal is now retried, unless the disk is full.

**Tests.** `a_removal_that_fails_before_a_power_loss_leaves_no_marker_without_its_file`, `a_missing_file_whose_marker_remains_is_reported`, `the_marker_of_a_file_that_was_never_durable_is_no_loss_and_is_removed`.

**Cost.** One directory sync for each batch of removals, and one sync to close a file of a single frame, both in background jobs. Neither was measured.

**Limits.** A file that disappears with its marker counts as removed, as on an old disk. So does an open file of one frame, if a power loss also drops its marker's byte.
