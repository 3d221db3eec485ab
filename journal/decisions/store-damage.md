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
- While any group lacks a quorum for a retained snapshot, no store deletes a damaged file.
- Repair does not join the blocks of one layer.
