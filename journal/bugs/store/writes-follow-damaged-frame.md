# A store kept writing behind a frame that it knew to be damaged

**Found by** a model developer, from [a simulator seed](../tests/simulator-misses-repair-of-corrupt-store.md).

**How it showed.** On real processes, one bit of the first frame header of a file was flipped, and scrubbing found it. Each case ran once, with a small world.

| After the detection | Before | With the fix |
|---|---|---|
| Time until a closed file is gone | 0.3 s | 0.2 s |
| Time until an open log is gone | 24.8 s | 0.2 s |
| A second store is down. After 5 s of durable payments every node is killed, and the third store loses its disk | Blocked | Every payment kept |
| `machine remove` of the fourth machine, and a kill of every node: one damaged log and one lost disk, or two damaged logs | Every payment kept | Every payment kept |
| The same with three damaged logs | Blocked | Every payment kept |

A removal thus left one copy with two damaged stores, and none on the remaining machines with three. The removed store's directory still had its files.

**Cause.** A start ignores all that follows a damaged frame. Compaction moves the blocks of a damaged file, but only once it is closed, which took up to
`store.segment_age_ms`. Until then the store appended to it, and acknowledged writes that no start would find.

**Fix.** The log and the bulk file are closed as soon as they are marked as damaged.

**Test.** `an_open_file_with_a_damaged_frame_is_replaced_before_the_segment_age`.

**Cost.** One more file for each such detection.

**Open.** The store reports its groups as whole until compaction has moved the blocks, and a retiring store can be released meanwhile. By the code, that takes up to
1.5 s plus the copy at 4 MiB/s or more, and longer on a disk that cannot write. It extends the time in which the damage was still undetected, 30 s or more for a pass.
In a group of three, two other stores have the data at the release; in a group of two, one has. The store also serves the blocks until it stops.
Reporting the groups as not whole was not tried: the leader uses that report to replace stores and to order rewrites, and a store without the space to compact would block `machine remove`.

`known_issue_a_group_is_not_whole_while_its_blocks_follow_a_damaged_frame` reads the store's status as soon as scrubbing has found the damage, and then restarts the store.
The status lists whole groups, but the restarted store cannot supply the newest snapshot.

**Fixed later** by [one damage state](../../decisions/store-damage.md): those blocks count toward no status or acknowledgement.
