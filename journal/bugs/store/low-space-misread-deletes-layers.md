# A store that was low on space deleted the layers after a misread one

**Found by** an independent model tester of disk faults.

**How it showed.** Three stores were low on space, and their reads had one flipped bit for 10 s of a rollback. They removed intact files, and the world was lost in 3 of 3 runs.

**Cause.** A block that fails its checksum takes its layer out of the index, which makes the generation's base unreachable. A store that is low on space then
collected garbage from its newest reachable snapshot, and dropped the layers between the misread one and the base. Only a read error, or a misread at the start, prevented that.

**Fix.** A shard that lacks the current generation keeps every layer while one of its layers awaits a recheck. That state is now also updated before compaction's planning, which collects garbage too.
The tester's script passed in 2 of 2 runs, and in 2 of 2 with half of all reads wrong and no oversized file.
If such a file is misread too, the store [fills its disk](read-errors-fill-low-store.md), but had every payment once it got space (2 of 2 runs).

**Test.** `a_running_store_that_is_low_on_space_keeps_the_layers_that_follow_a_misread_one`.

**Cost.** With real corruption, such a shard frees no garbage until its repair has finished, so the repair needs more free space.
