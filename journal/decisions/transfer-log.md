# The transfer log

## The problem

Snapshots hold state, not transactions. Support could see that a player had less gold at 21:35 than at 21:30, and who had more, but not who had paid whom. The log had to be
on by default, cost under 5% of the engine's CPU time, and answer for one object in 1 s among a billion records.

## Writing records

A record is encoded into the handler's staging buffer, and appended to the journal at the commit. Both buffers are reused, and a rollback already drops journals.

| Question | Chosen | Rejected |
|---|---|---|
| The transfer id | The position of the sender's record: epoch, shard and index. Epochs are never reused, so it needs no counter. | An internal id repeats after a restore, and revoked records stay in the log. |
| Envelopes of earlier releases | An optional last field, so their bytes still decode | New variants of the body would double every match on it. |
| The handler | Its name in each record. Most deltas have no record or one, so a table of names would save nothing, and LZ4 removes the repeats in the files. | A tag needs the build that wrote it. |
| Excluded traffic | Two bytes in the envelope, so a credit keeps its fast path | No bytes at all would look like a credit of an earlier release, which must be recorded. |
| The cause | In every envelope, so a continuation takes it from the reply | A field in the call row would change a stored format. |

## Extracting them

| Option | Result |
|---|---|
| Merges wait until the deltas are extracted | A hung or full log would stop compaction, and then saving. Not built. |
| Read each delta back once it is complete | A read and a checksum for each shard and epoch, after the page cache has been released. Not built, except for a start and a repair. |
| **Copy the section at the write, and hold a reference to the archive's log file until the records are synced** | Merges proceed, and only the file's removal waits. A restart finds the deltas again. |

A store that has missed generations cannot tell a complete epoch from an abandoned one by its number. So each section names its generation: one complete epoch proves all
earlier ones of that generation, and a delta's parent leads to the generation before. That was [not enough](../bugs/store/transfers-of-missed-generations.md), so the placement also lists where generations ended.

A query must see an action that has just become durable. Syncing on demand would have given a follower four syncs and four tiny frames a second on every store, so
extracted records stay in memory, where queries find them, and are saved every 5 s.

## Indexes

A segment has one sorted table of 32-bit hashes and page offsets, and the first hash of each 4 KiB page is in memory. A billion records are about 600 segments, so a query
reads 600 pages of postings, and nothing is ever merged or rewritten. An LSM tree would read fewer, but rewrites each posting several times on the disk that snapshots
wait for.

## What the simulator found

Each random schedule ends by reading the whole log as a tool does. The sums were right from the first run; the demand that there be no gap failed in 10 of the suite's tests.

| Gap | Fix |
|---|---|
| Compaction had moved a delta to a pack, and a start read only log files. | A start reads every unpaged delta. |
| A store had an epoch only through a repair of the archive, and the stores that the server had written to were then lost. | Repaired deltas are extracted too. |
| A delta was unreadable at the start, and readable later. | It is retried, and offered again when its file passes a verification. |
| All stores restarted, and missed two deltas. A full snapshot's base then bridged them, a later snapshot completed, and the server forgot both. | The base [waits for its deltas](../bugs/store/base-replaces-unsent-deltas.md). |
| Full disks dropped records without calling them expired. | A store without space raises its expired epoch. |

At first any disaster, loss of a machine or loss of files on two stores excused every gap. Now a backup excuses the epochs before it. Losses or damage on two stores excuse only the
epochs that no other store had reported as copied, which tests those reports too. That found [two more losses](../bugs/store/misread-deletes-transfer-segment.md).

Retrying an unreadable delta at first kept a corrupt file for a minute after its repair. The retry now ends once the archive knows of the damage.
A removed machine used to leave as soon as its snapshots were copied; it now [waits for the log](../bugs/store/planned-operations-lose-transfers.md).

## Disk space

At first the log always left a quarter of the disk free. Another program that filled the disk for a moment thus deleted the whole log, and the store never fetched it again.

| Question | Chosen | Rejected |
|---|---|---|
| How much expires at once | What the next delta or a refused write needs, if the log's expiry can provide it. The quarter applies after 10 minutes. | Only the delay: a repair would wait for it. |
| A disk too full even without the log | Nothing expires. | Expiry gains no write. |
| The order of a refill | The floor falls in steps, until the log has three quarters of its share. | All gaps at once: peers send the oldest first, so a log that fills again would have a hole in the middle. |
| Old records | Expiry by age has its own marker. | With one marker, each restart would fetch them back from a peer. |

A nearly full store also released the archive's files before it had saved their records or a marker, so a crash of all three left a gap that no query called expired.
It now holds them for up to 500 ms, and syncs the directory after a marker.

A small log could still expire whole. In the simulator, three stores with 4.3 MB of archive and 0.5 MB of log lacked 1,000 bytes for a delta, and each deleted all
4,026 epochs. They now keep over half, as `transfer_space.rs` asserts. These causes were found:

| Cause | Fix | Cost |
|---|---|---|
| The margin was a second reserve of compaction, an eighth of the archive, whatever the log's size. | It is an eighth of what the log may keep, and at most half a reserve. | With a tiny log a delta can be refused first. So the disk error now ends with the next write if the log could make room, not after a minute. |
| A log under 64 MiB was one segment. | A segment also ends at an eighth of the log, from 64 KiB on. | Up to about 70 more segments while the log is young |
| A third replica needs a fifth of the disk free, and took it from the log. So did any compaction, and a full snapshot that could never finish. | Only writes that a snapshot waits for make demands. A base compares the sizes of the unwritten shards' old bases with the space first. | Beside a log above its share, a third replica can wait 10 minutes, several times. |
| The share was zero once the archive had three quarters of the disk. | It is at least a sixteenth of the disk, which the leader subtracts when it plans copies. | Third replicas stop at 75% of the disk, not 80%. |
| On a disk too full for deltas, the log always left compaction its working space. | It does so once a plan needs it. | |
| A refill shared segments with new records, so it outlived, and displaced, newer ones. | Entries that are 1,024 epochs older than the newest have segments of their own. | Twice the segments during a refill, since new entries must stay in the last one for a search in progress |

Ages used the highest time of any segment as the present, so after a corrected forward step nothing aged. They now add up signed steps between segments, each
limited to a day. Ignoring only the backward steps would let a server with a slow clock age the log by a day each time that its records cease.
A forward step still expires records up to a day early: a store cannot tell it from downtime.

## Scrubbing

The log's scrub draws on the archive's budget, but has its own pass: 128 GiB take 4.5 hours at 8 MiB/s, for which a joint pass would not look at the archive.
It checks only checksums, and stops at the last whole frame, since a torn one is no damage. A disk whose reads all fail for a minute would get hundreds of segments
marked and copied again, so the scrub pauses for a period after each new fault, and clears the mark of a segment that verifies later.
At first a store repaired only its present shards, so a former replica warned of a damaged segment until that expired. It now fetches that segment's epochs too.

## Cost

The baseline has no records, traces, sections or jobs of the store. A first series had 0.28 cores more with the log, and main numbers of 367, 129 and 34 ms against 33.
But the managers, which have no more work, also took 10% more, and the machine's cores waited 0.8 to 4.1 s for the host in the runs with the log, against 0.3 to 0.8 s.

The suspect was the log's sync, so [a second series](earlier-figures.md#the-transfer-log) timed each disk call. It had neither the cores nor the long stalls:

| In the last 30 s of each of three runs | Without the log | With it |
|---|---|---|
| The cores' wait for the host in a whole run, in s | 0.3 to 1.4 | 0.2 to 0.8 |
| Episodes in which the archive's syncs took 30 to 54 ms, mostly on all five stores | 3 | 4 |
| Those within 0.4 s after a sync of the log | | 1 |
| The log's 75 syncs | | Median 0.9 ms, at most 6 |
| A store's background jobs for the log | | About 22 ms in 5 s |

So the shared disk stalls with or without the log. The host is the likely cause of the first series, but no trace of it exists, and other changes lie between the two.
The trace did show that all stores synced the log within 40 ms of each other, which a quorum cannot hide. The period is now random, from 3.75 to 5 s; that was not measured.

A query's time follows the pages that match, not the size of the log: each costs about 0.25 ms at `opt-level` 1, since all of its records are decoded.
