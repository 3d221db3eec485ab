# A store reused the name of a file that was missing for a while

**Found by** an independent model reviewer of the tests, and by the simulator in seed 10000186 with `--disasters lost-quorum,stale-cold-start,restore-tree`.

**How it showed.** The newest log of each store was moved away after a power loss, while the disks were full. When the logs came back, two stores had new files with their names, and a complete snapshot had one copy.

**Cause.** A power loss can leave the marker of a log with one frame empty. A store removes an empty marker that has no file, and reserved its number only in memory.
If it could write no later file before its next start, it used the number again.

**Fix.** An empty marker stays until a start finds a file with the same or a higher number.

**Test.** `the_name_of_a_missing_file_with_an_empty_marker_is_not_reused_after_two_starts`. `the_marker_of_a_file_that_was_never_durable_is_no_loss_and_is_removed` now needs a second start.

**Cost.** An empty file can stay until the next start.
