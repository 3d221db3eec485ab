# `manager recover` refused stores long after their misreads had ended

**Found by** an independent model tester of disk faults.

**How it showed.** For 3 s after the start, 30% of the stores' reads had a flipped bit. 18 s later `manager recover` still asked for `--accept-data-loss`, in 2 of 3 runs,
until the stores restarted.

**Cause.** A layer with a block that failed its checksum in a scan stayed in `corrupt_layers` after a later scan had read it intact. That is a `read_error` while the layer is
unreachable and not superseded. Only a leader's placement cleared the set, and a cluster that awaits a recovery has none.
A file that was [taken for torn](../store/misread-deletes-intact-file.md) also left layers unreachable. The two causes were not measured separately.

**Fix.** The set is cleared once every file has been read intact. With both fixes the tester's script passed in 6 of 6 runs.

**Test.** `a_misread_block_of_an_unreachable_layer_is_reported_only_until_it_is_read`.

**Cost.** None.
