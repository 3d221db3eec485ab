# The simulator accepted one copy of a recovery's base without an end

**Found by** an independent model reviewer of changed tests, by reading.

**How it showed.** While the history had `Cause::Fork`, `Replication` required one copy of its pinned base, and none of an unpinned one.
A store that wrongly removed that snapshot and repaired it would have passed. No fault touched a sync marker, either.

**Cause.** `--accept-data-loss` may choose a snapshot of which only one copy is left. The exception for that also covered `--history`, and the time after the repair.

**Fix.** The exception needs `--accept-data-loss` and a snapshot that no store had to keep. For each shard it ends once two stores have reported it as whole.
An unpinned base is checked until the next snapshot. The faults `marker-loss` and `file-loss` shorten or remove a marker, or remove its file.

**Tests.** `a_base_adopted_with_data_loss_needs_two_copies_once_two_stores_were_whole`, `every_promise_holds_when_sync_markers_or_their_files_are_lost`.

**Cost.** None in the engine.
