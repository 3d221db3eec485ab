# One sync for each frame

## Problem

Every snapshot waited for two syncs in sequence on each store: the frame's, and then that of `FILE.synced`. The second
[tells a lost last frame from a torn one](../bugs/store/lost-write-taken-for-torn.md), without which `manager recover` can drop a durable action.
Both extend a file, so each is also a commit of the file system's journal.

One frame of 48 KiB on ext4, with 200 writes of each kind in turn, on a host with a load average of 90:

| Write | Median, ms | CPU time, µs |
|---|---|---|
| Append, and the marker | 4.7 | 638 |
| Append alone | 2.1 | 464 |
| Overwrite and `fdatasync`, in a file that was written in pieces of 1 MiB; of 64 KiB | 1.9; 1.9 | 313; 273 |
| Overwrite with `O_DIRECT` and `O_DSYNC` | 1.9 | 273 |

Direct writes gain nothing more, and would make compaction and rollbacks read the log from the disk.

## Options

With one sync, the evidence must be in the sectors that the frame replaces. An interrupted write leaves some of them as they were, and damage does not.

| Option | Verdict |
|---|---|
| Sync the frame and the marker at once | A power loss can leave a counted frame torn, so `manager recover` would refuse after a plain outage. |
| The count as an attribute of the log | The same, and a copy of the directory loses it. |
| A small ring that is synced, beside an unsynced log | Writes every delta twice for good, and the ring has the same problem. |
| Fill each log with a pattern first | Writes the log twice for good, and the log is half of a store's writes. |
| A stamp in each sector | Blocks would no longer be contiguous. |
| **Reuse emptied logs, and store a checksum of each old sector** | Chosen. It costs a 128th of the log, and one read of a cached file. |

The table is at the file's end and needs no protection: a checksum that is damaged or cut off matches nothing, which reports damage.
A log with a uniform sector is not reused, so zeros never count as unwritten. A nonce in each frame keeps the old log's frames out of the index, where
they would escape a void marker. Frames are padded to a page, so no write touches an acknowledged sector.

Appending stays for bulk files, packs, quiet logs, and stores that lack space or have faults.

## The roofline, and what each change gains

A store of `customer-slice` gets about 66 frames a second, of some 40 KiB. At 273 µs for each write and about eight wake-ups of 40 µs, the five stores need 0.2 cores
before any work on layers. A profile had 44% on the node's thread, 29% in writes and 26% in merges, and no function of the store above 4%.

No quiet machine was free. These runs are of `customer-slice` without its crash, with 300,000 objects of 2 kB and logs of 6 s, both variants at once, at a
load average of 70 to 110 and on a saturated disk. One run with two syncs was not valid.

| Three runs of 40 s | Two syncs | One sync |
|---|---|---|
| Median to `durable`, ms | 167 / 410 / 413 | 146 / 325 / 354 |
| Main number, ms | 642 / 1,378 / 1,274 | 600 / 1,095 / 1,483 |
| Snapshots | 1,412 / 994 / 1,000 | 1,458 / 1,127 / 1,099 |
| Cores of the stores | 0.57 / 0.49 / 0.49 | 0.55 / 0.49 / 0.50 |
| Archive writes, MB/s, still with filler | 16.8 / 15.7 / 16.1 | 18.4 / 17.5 / 18.5 |

**The median falls by 13 to 21%, but the stores' CPU time shows no gain.** By the first table it should be 0.12 cores at 66 frames a second. These runs had under 40.

| Other change | Gain |
|---|---|
| A shard's size is kept, instead of summed for each status | 3.8% of the stores' profile before; not measured after |
| A spare leaves the page cache once it is ready | The kernel counted 145 kB as written for a frame of 49 kB, and now 49, for 10 µs more |

## What failed

- **Filler for every log** raised the archive writes of a 55 s run from 14.2 to 25.0 MB/s, since three files were written before the first was reused. Only frames of up
  to 16 KiB now get filler. Larger ones take two syncs for about the first 45 s of load, so a short benchmark shows no gain. One run of 75 s then wrote 14.3 MB/s.
- **Scrubbing read a log that was being recycled**, and marked it as damaged. No promise broke, so the simulator passed. It showed as 16% more bytes written, since
  each false fault dropped the spare. I first blamed the size of the pool, twice.
- **A least capacity of 128 KiB** gave a store with ten frames in each log three times the logs' space, which failed a test of disk use. Such a log is now appended.
- **Filler beside a backlog** of compaction let more logs wait. It now pauses then, and counts toward compaction's rate.
- **Random plans are too short.** Most end before the first spare, so three sweeps wait for one. They passed 750 further seeds before the last change of the thresholds.

## Limits

- A disk that returns a frame's old sectors, as one that ignores flushes does, looks like an old disk unless a later frame follows. The marker had the same limit.
- Damage to the sector after the last frame of an unclosed log, or to its checksum, is reported although nothing was lost.
- A simulated power loss on real files undoes only the first sector of an unsynced overwrite. The in-memory disk undoes any subset.
- A copy-on-write file system allocates blocks for an overwrite, so it saves only the marker's sync. That was not measured.
