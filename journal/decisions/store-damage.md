# One damage state, and deletion only with a proof

## The problem

A store recorded damage in `UnreadFile`, `Suspect`, `ScannedDamage`, `File::is_damaged` and `ReadProbe`, and garbage collection read
two summaries of those. Each had its own release rule, and two of the rules were timeouts. Model testers kept finding their gaps:
[a low store deleted intact layers](../bugs/store/cold-start-misread-deletes-layers.md) 30 s after its start,
[blocks behind a damaged frame counted as a replica](../bugs/store/writes-follow-damaged-frame.md), and
[a mark that nothing cleared filled the disk](../bugs/store/read-errors-fill-low-store.md). The simulator then found a fourth: two stores
deleted misread logs with an acknowledged open epoch, which the leader completed afterwards.

## The design

Any read anomaly sets the file's `verified_length` to 0 (`damage.rs`). One job verifies the file, and raises that length or clears the mark. The index
knows for each epoch whether a path of verified blocks leads to it. Acknowledgements and the status use that, and fetches use any path. The unconfirmed
last frame of a startup scan is simply unverified too, which removed a wait and a special queue position.

`deletion.rs` has every deletion that the store's own newer layers do not justify. Each needs a proof that answers a request made after the last anomaly.

## Options

| Question | Options | Choice |
|---|---|---|
| What counts in a damaged file? | Nothing; what a verification has reached | The second. Otherwise one bad bit in the garbage of a file that cannot be moved ends a replica. |
| When does a block leave the index? | At its first failed verification; at the second in a row | The second. With 30% of reads failing and two attempts each, that is by calculation 0.8% of the blocks instead of 9%, and repair copies each such layer. |
| What shows an unreadable disk? | A vote among eight files; reading back every frame; reading back after an anomaly | The last, with a probe of one file. It adds no read to a healthy log, and stops acknowledgements at the first anomaly instead of a failure timeout later. |
| Is the proof enough for a damaged file? | Yes; only after the store's own repair | The repair is required too, since it reads the other copies. A store that is low on space is exempt, because it may need the file's space to repair. |
| May a trailing store collect garbage without a proof? | Never; within its generation | Within its generation. Otherwise a full trailing store and a dead one would stop a group for good. |
| Keep hole punching? | Remove it; keep it for intact files | Kept; see below. |

## What failed

- **Removing hole punching** saved about 100 lines, and failed two tests: a store whose disk had shrunk stayed full for good, and another filled again to empty
  a large file. It returned without its list of dropped blocks, which would have named blocks that a verification has since indexed again. A job now frees what is not in the index.
- **A backoff of up to 8 s** delayed a repair from a store whose reads had recovered. A repeated verification reads only the directories and the bad blocks, so 2 s is affordable.
- **Waiting for the next compaction pass** left a store uncounted for up to a twentieth of `store.segment_age_ms`. A verification now starts the pass.
- **The guess that the store would lose 500 lines.** Without tests it went from 6,684 to 6,767. Verified paths, read-backs and proofs are new, and hole punching stayed.

Dividing `Store` afterwards took it from 43 fields and methods in 11 files to 11 fields and 2 files, and added 323 lines of declarations and parameters.

## Evidence

`tests/damage.rs` has the correlated cases: every replica misreads, each has another corrupt layer, a pin cannot be repaired, every disk is full, and volumes are exchanged.
The simulator passed 600 seeds of only storage faults, and 400 with a storage outage.

## Limits

- A file without `FILE.synced` that reads as zeros looks like a torn first write. It stays and is verified again, but gives no `read_error`.
- While any group lacks a quorum for a retained snapshot, no store deletes a damaged file [that it may need](../bugs/store/lost-pin-keeps-damaged-files.md).
- Repair does not join the blocks of one layer.

## The handling of a damaged file

A read that fails twice, or twice returns invalid bytes, marks its file as *damaged*. The startup scan, fetches, compaction and scrubbing
can all find that. So can a probe, which reads the first directory of one file four times in each failure timeout.

| While a file is damaged | Detail |
|---|---|
| A job verifies it | At once, and then at least every 2 s. Blocks that have become readable are used again, and a file that is intact loses its mark. |
| Only verified blocks count | Until the first verification, none counts toward an acknowledgement or the store's status. Those behind a damaged frame never do, since a restart would lose them. All but the bad blocks are still served. |
| Its data is replaced | Repair fetches the layers that have a bad block. Compaction moves the other blocks, if they fit outside its reserve or the file is small. |
| Every write is read back | So is each repaired block, always. A store that cannot read back acknowledges nothing, and reports `disk_error` after a failure timeout. |
| The store may report `read_error` | It does while the damage may hide its newest snapshot, and then proves nothing to `manager recover`. |
| The file stays | Only a proof deletes it. |

## The proof that each deletion needs

| Deletion | Needs a proof for | Further condition |
|---|---|---|
| The shards of a group that the store has left | That group | |
| Layers of earlier generations, in a shard that has no snapshot of the current one | That group | The store is low on space. |
| A torn frame, or a damaged file without live blocks | Every group, and every snapshot that was open at the request | The store is retiring from no group. It has repaired its shards, or is low on space. |

## The response to each disk fault

| Fault | The store's response |
|---|---|
| A failed append or `fsync` | Acknowledges nothing in that frame, abandons the file, reports `disk_error`, and tries a new file. Reads and garbage collection continue. The error ends when an equally large frame succeeds, or any frame after 4 s without a failure. On a nearly full disk it lasts until half of compaction's reserve is free again beyond the reserve, or for 60 s. |
| A hung or very slow disk | Reports `disk_error` once a log frame has taken a failure timeout, until one takes less. Reads, bulk writes and `pins` have four timeouts, and a compaction that writes nothing has 30. |
| A read fails or returns wrong bytes, or a file is missing while its `FILE.synced` remains | Treats the file as [damaged](../../docs/archive-format.md#damage). After an I/O error it joins no new history in its first 30 s. |
| A damaged or missing `pins` | Reports `read_error`, and joins only a history that has reached its newest snapshot. |
| An invalid or unreadable `recovery` | Reads it again at least every 8 s. It acknowledges no write, and proves nothing to `manager recover`, until a read succeeds or a running leader replaces the file: at once after a cold start, otherwise after 30 s. |
| A read-only file system | Serves its archive, and writes again once it can. |
| Another directory at its path, as after a late mount | Changes nothing there, and exits within a second, so that its next start reads that directory. A manager does too. |
| An old or empty disk, missed writes, or a new replica | Fetches from the group's other stores, from the newest snapshot that it has. |

## Torn and damaged frames

A frame is written only after the previous one was synced, so only a file's last frame can be torn.
A closed file ends with a frame that has no entries.

An appended frame is acknowledged only after `FILE.synced` durably counts it. An invalid last frame is *torn* if that file exists
and does not count it, and the frame is cut short, has a 512-byte sector of zeros, or is not recognizable. Anything else is [damage](../../docs/archive-format.md#damage).
A misread can look like a torn frame, so the store keeps the file until it has a [proof](../../docs/archive-format.md#deletion-proofs).

## What a store does with a damaged file

A read that fails twice, or twice returns invalid bytes, marks its file as *damaged*. Only its verified blocks then count toward an acknowledgement
or a replica. The store fetches the layers with bad blocks from its peers, and reads back everything that it writes. A file that becomes readable again loses its mark,
and only a [proof](../../docs/archive-format.md#deletion-proofs) deletes one. While the damage may hide its newest snapshot, the store reports `read_error`.

A store that has no space to move the blocks behind a damaged frame is no replica of them until it gets that space.
Repair joins whole layers. If every replica has a bad block in the same layer, the files stay, and the snapshots that need it cannot be loaded.
