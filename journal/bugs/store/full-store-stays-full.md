# A full store stayed full after every snapshot was deleted

**Found by** an independent model tester of the stores and the data path.

**How it showed.** With 48 shards on 128 MiB, compaction spent its reserve before any file was empty, and nothing became durable again.

**Cause.** Only a whole file frees space, and one log or base file had more live data than the reserve could take. The limit on new bases
was never set. The older test had two shards.

**Fix.** A file is closed at an eighth of the reserve, and a nearly full store empties one with a 32nd of garbage. A new base takes unreserved
space, unless the old one's file can then be emptied. The newest layers are merged under pressure too. The error lasts until half a reserve
is free, or 60 s; 4 s was too short.

With only that, stores cleared their errors and filled again. Sampling the disks every 0.3 s, and reading the code, gave these causes:

| Cause | Fix |
|---|---|
| Plans followed each other at once, and only a heartbeat removed the files that they had emptied. | With little space, a plan waits for the removal. |
| A repair that failed on a full disk left its streams open, so its peers kept the old files for 30 s. | An ended repair closes its streams. |
| Compaction copied files and bases that a fetch, a partial layer or the repair of a pin still kept. | Such a file is not reclaimed, and such a base counts as freeing nothing. |
| While a tool's lease kept the first base, the head got a second one, which took all the space that the deletion had freed. | With little space, no base is written across a pin. A base that frees nothing leaves one and a half reserves. |

After the first two fixes, 3 of 8 clusters still filled again. I had blamed the open streams for the space that stayed in use for 25 s, but
that was the lease.

**Tests.** `store/tests/space.rs`, `a_file_is_not_reclaimed_while_a_fetch_has_one_of_its_blocks`,
`a_base_is_merged_into_the_reserve_only_if_its_file_can_then_be_emptied`.

**Cost.** More and smaller files where the disk is under 72 times `store.segment_bytes`. More merging while space is low, and a longer chain
of deltas to load after a pinned base.

## Files from a larger disk

Files that were written before a disk shrank, or by an older build, could be too large to empty. Emptying one also took the whole reserve, so a store
was full again for some seconds. Emptying them only when no other work is left did not help, and was undone.

A store that is low on space now punches holes where such a file has garbage, which copies nothing. It first records the ranges in `FILE.holes`, so that a start and
the scrubber skip them. Truncating the file from its end would have needed whole frames, and one frame can hold every base. Using holes in every large file left an
existing test's store just low on space, because partial pages stay. So only files that the spare space cannot take get them.

**Tests.** `a_store_recovers_from_a_full_disk_with_files_from_a_larger_one`, `a_recovered_store_does_not_fill_its_disk_to_empty_a_large_file`,
`holes_are_no_damage_to_a_scrub_or_a_start`.

**Cost.** 16 bytes of memory for each dead block until its file is removed. A file system without holes behaves as before, and a log whose frames are under two pages gains nothing.
