# Past corruption of every first frame stopped saving until the log rotated

**Found by** an independent model tester of [the fix that caused it](../replica-groups/unreadable-store-counts-for-quorum.md), before its release.

**How it showed.** The first sector of each archive file of two stores was zeroed once. Nothing became durable for 16 to 22 s, although the disks worked.

**Cause.** A store acknowledges nothing while its probe can read no file's first frame. New frames went to the open log, which rotates by age or size.

**Fix.** A store rotates its log once when it finds its disk unreadable.

**Test.** `a_store_with_a_corrupt_block_in_every_file_rotates_its_log_before_the_segment_age`. The tester's script passes.

**Cost.** One more file for each such episode.
