# The archive

## The problem

A store has to acknowledge a snapshot's deltas within a few milliseconds, take bases of gigabytes at
the same time, keep hundreds of retained snapshots, serve restores, and rebuild itself after any
disk fault. At 250 servers it holds about 190 shard replicas and gets ten deltas a second for each.
History is not a line: rollbacks abandon epochs, `snapshot restore` branches, and a full snapshot
adds a second route to the same epoch.

Every figure is from one 32-core virtual machine with ext4 that other jobs were saturating (load
average 60 to 300), so byte counts are reliable and times are noisy. "Scaled" means local-250's load
per server, on three stores.

## Structure

**A graph of immutable layers, not a chain with a head.** Chains would need a head pointer, a
truncation rule for rollbacks and a manifest that changes atomically. An edge `(from, to)` is true
forever, so there is no manifest and no tombstone: quorum is reachability, garbage collection keeps
shortest paths, compaction adds a shortcut, and repair fetches an edge.

**One frame format for every file.** A footer index for bases was the first idea. A directory at the
front of each 2 MiB frame costs two small reads per frame at a start, also works for a file that was
never closed, and leaves one parser to fuzz.

**A merged delta applies to its interior epochs.** A store that was down for ten seconds ends at an
epoch that its peers have merged away. Aligning merges on multiples of an epoch number would usually
leave a common epoch, but not after a rollback. A merged delta holds the final value of everything
that changed in its span, so it is also valid from any epoch that it passed through. It records them
(`covers`), since after a restore a numeric range does not imply ancestry.

**Merging newest first.** Oldest first needs every delta in memory before the base streams past.
Newest first writes each row when it first sees it, and holds only keys and waiting patches.

**Kept paths have the fewest layers, not the fewest bytes.** By bytes, a merge that compresses
slightly worse than its inputs would be collected and redone forever.

**No timeout for a lost chunk.** Every fetch request is answered at once with the chunks that are
still being read, behind those already sent. Whatever is in neither set was lost. A timer would
duplicate megabytes exactly when a cold start has filled the queues.

## Bytes written

The target is three times the changed bytes per replica. One 64.8 MB log of the scaled workload,
without players, held 31.5 MB of values, 26.7 MB of row keys and framing, and 5.8 MB of tails; it
merged to 15.3 MB.

| Change | Effect |
|---|---|
| First version: no compression under 16 KiB, a new base when deltas reach half of it | 3.0 times, over 2 minutes |
| Compress from 512 bytes. The guess that small deltas are incompressible varints was wrong. | That log's blocks: 64.3 to 51.7 MB, at 3.2 µs each |
| A new base at 100%, and merging again at 16 times instead of 8 | Computed, not measured alone: lowers the factor by about 0.4 |
| Both, with players, in 30 s runs that end before the first new base | 1.8 to 2.1 times |
| A rewrite of every object of a 4 GB world in 20 s, new bases included | 1.26 times (payloads compress 2:1) |

Short runs end before the higher tiers and new bases, and `slice` had shown 8.8 times. Stores now count repaired bytes
apart, and 72% of a 42 s run of `slice` was the replacement of a lost store. For the long run I scaled time: a sixtieth
of the objects, `store.segment_age_ms`, `store.merge_delay_ms` and `retention.period_s`, at the full rates. Seven minutes
then stand for seven hours, with new bases. Each is one run.

| `slice`, for each replica | Times the changed bytes |
|---|---|
| 42 s at full size, without repair | 1.5 |
| Scaled time | 2.8 |
| Scaled time, without players | 3.0 |

So the target holds with no margin. By estimate the log is 1.4, since keys and tails do not count as changed bytes, and
the first merge, the merge up to a retained snapshot and the new base are about 0.5 each. Dropping the second would
multiply the layers in the index by 14, and a higher `store.fold_percent` lengthens restores. I changed neither.

**An idle world** had written up to 122 KB/s. Watching a store's directory showed one pack, 25 s after the last change,
and nothing afterwards: the compaction of the last log, which the 10 s measurement sometimes caught. From 45 s on, a
million objects wrote 0 bytes in a minute.

### In the soak

`soak.toml` wrote 3.5 times the changed bytes, and small deltas got the blame. I kept a hard link to every file of one store
and classified each block. The log is indeed 2.1: by a sample, compressed values are 0.85, keys 0.67 and tails 0.44. But
that run stayed near 2.9 until retention began to release snapshots, and then wrote 4.0. Compaction kept rewriting data
that was about to become garbage:

1. **Merging again.** Each release lengthens the oldest segment, which was then merged again. A new pin did the same to as
   few as two merged deltas. These now take a fan-in of 32 and 4.
2. **Sparse logs.** A pass for a sparse pack also merged the settled half of a closed log. That log was then sparse, and its
   other deltas were copied unmerged. A log now waits until it is settled. A plan also omits a merge that its own new base displaces.
3. **The oldest snapshots.** Their packs were copied, and their bases renewed, shortly before their release. Sparse files now
   wait until their garbage is a sixteenth of the archive, and a pin gets a base of its own only at twice `store.fold_percent`.

Every cell is one valid run. "Scaled" divides the objects, the duration, the three periods above and the disk budget.

| Times the changed bytes | The soak, 30 minutes | Scaled by 3 | Scaled by 10 |
|---|---|---|---|
| Before | 3.44 | 3.39 | 3.24 |
| Separate packs for bases, alone | | | 3.21 |
| 1 | | | 3.01 |
| 1, with separate packs | | | 3.07 |
| 1 and 2 | 3.04 | | |
| 1 and 2, with separate packs | 2.97 | | |
| **1, 2 and 3** | 2.88* | 2.87 | 2.95 |

| | Log | Framing | First merge | Merging again | New bases | Moves |
|---|---|---|---|---|---|---|
| Before | 2.07 | 0.04 | 0.40 | 0.31 | 0.36 | 0.26 |
| 1 and 2 | 2.06 | 0.04 | 0.42 | 0.00 | 0.39 | 0.12 |
| 1, 2 and 3* | 2.08 | 0.03 | 0.42 | 0.00 | 0.31 | 0.04 |

\* 16 minutes with half the disk budget, and no crashes. In its last 6.5 minutes, at the budget, that store wrote 3.0, so a
longer run has no margin.

The cost is garbage that stays longer. Scaled by 3, disk use averaged 397 MB before and 395 after, but peaked at 571 and
603 MB. A path has a few more layers; restores were not timed.

- **Separate packs for bases** (`491dac1`) were removed on the evidence of the scaled runs and two thirds of the soak. That
  was premature: the whole soak gained 0.07. They stay out because change 3 leaves only 0.04 of moves.
- **Compressing from 256 bytes** instead of 512 shrank the log by 0.4%, and was dropped. The rows between the first and
  the last include it.
- **Sorting a delta's changes** would save 0.02, by re-encoding a sample of the log. LZ4's high-compression mode would save
  0.19 and zstd as much, for CPU time on every server. **Keys relative to the previous change** would save 0.27, and need a
  new format version. None was built; the last is the next step if a margin is needed.

## CPU and syncs

A profile of a store with 384 shards showed 8% of a core, a fifth of it in path searches for garbage
collection, which ran every second and nearly always found nothing. It now runs four times in a log
file's life, and after each compaction.

The first group commit started a sync whenever the previous one returned: 379 for 112 snapshots. But a
snapshot needs its last delta, so syncing early ones gains nothing. A store now waits until every
assigned shard's delta has arrived, or `store.commit_delay_ms`.

| Three alternating runs, scaled to 192 shards a store | Cores of three stores |
|---|---|
| B-tree index, a sync whenever possible | 0.196, 0.227, 0.230 |
| Sorted vectors searched from the end, and smaller compaction plans | 0.204, 0.202, 0.185 |
| The same, with one sync for each snapshot | 0.141, 0.181, 0.186 |

With scheduling priority, which removes most of the noise, the last change alone took the stores from
0.108, 0.104 and 0.108 cores to 0.093, 0.093 and 0.088. The p99 until `durable` was 116, 112 and
112 ms before and 115, 111 and 110 ms after.

Replicas get the same writes, so their logs filled and compacted at the same moment, where a quorum
cannot hide it. Each file now closes at a random 50 to 100% of the limit. This was not measured alone.

### At 250 servers

Stores took 3.0 and 3.3 of `local-250`'s cores. A profile at the same load for each store was flat: compaction 47%, the
node's thread 43%, of which a fifth is waking itself and the servers, and syncs 10%.

| Change | Gain |
|---|---|
| A codec for `Change` that is written out, with postcard's bytes | A merge of Zipf deltas: 87 to 70 ns a change, the best of several runs |
| A lookup before the entry API, and a presized list | 70 to 64 ns |
| The index tries both ends before a binary search, and a path search skips the blocks of plain layers | 7.5% of the profile to about 2% |
| All three, with compaction deferred during a recovery; quiet machine | 3.3 and 3.0 cores to 2.9 and 2.7 |

I expected the codec to halve a merge. Much of its cost is the branches of variable-length integers, which stay.
`store.merge_delay_ms` was a suspect too, and is not one. With 32 servers for 65 s, both clusters running at once:

| `store.merge_delay_ms` | Cores of the stores | Main number, ms |
|---|---|---|
| 3,000 | 0.30 / 0.35 / 0.30 | 123 / 141 / 120 |
| 10,000 | 0.27 / 0.30 / 0.26 | 125 / 135 / 125 |

The longer delay looks cheaper mostly because 7 s more of the run are still unmerged at its end. It stays.

Every change is still merged three times. If one replica merged and the others fetched the result, that would save about
0.8 cores, but the replicas would share any fault of a merge. A new base from the server, instead of merging, costs more
than it saves unless shards are tiny. Neither was built.

### Cheaper merges

A second profile, at an eighth of `local-250`, had 53% in compaction, 34% on the node's thread and 12% in appends. Real runs
of a few stores differ by more than most changes gain, so I replayed 118 s of one store's real writes through its state
machine, with real files and without syncs. Each row includes those above it. The figures are thousandths of a core for one
store, in three simultaneous runs of every build; the host's speed varied between them.

| Change | Compaction | Node's thread |
|---|---|---|
| Before | 38.5, 39.1, 39.3 | 8.9, 8.9, 9.0 |
| Adjacent deltas are read together (`store/prefetch.rs`) | 25.5, 28.6, 35.0 | 6.7, 8.1, 9.7 |
| Only the newest tail is built, and a block is verified once | 26.0, 29.8, 30.6 | 7.9, 9.2, 9.3 |
| Ids are decoded a word at a time | 23.8, 25.0, 27.7 | 7.9, 8.0, 8.9 |
| Layers are marked by position, and pins are searched once for each placement | 19.6, 25.9, 28.0 | 4.9, 6.5, 7.0 |

The third row's gain is within this noise; two earlier rounds had 33.6 twice, then 29.1 and 24.9, then 24.5 and 26.4 for
the first three rows. The replay has no sockets and warm caches, so a real node's thread takes about 40.

- **Presizing a merge's hash table** gained nothing (21.2, 27.5, 30.0 against the last row), and was dropped.
- **A longer `store.commit_delay_ms`** had nothing to save: with 31 servers a store already made 51 syncs for 50 snapshots.
- **The rest of the node's thread is flat**: TLS, sockets and cache misses after each wake-up, with no function above 5%
  once the search for pins was gone.
- **Encoding parts** is about 6% of the servers' profile, and a fifth of that is LZ4. Without it, servers and stores would
  save about 0.3 cores at `local-250` by estimate, and write a quarter more log, which the target for bytes has no room for.

## Pacing

On `local-250` the window from 80 to 90 s had two to three times the latency of the others. Shards that are created
together reach `store.fold_percent` together, so within one log's lifetime every store rewrote its share of the world.

| Option | Verdict |
|---|---|
| A random threshold for each shard | Not built. Neighbors in a pack would die at different times, so half-dead packs must be copied. |
| A fixed rate in bytes per second | Not built. No default suits both a small store and a rewrite of 400 MB/s. |
| **A pass may replace as many base bytes as the previous pass merged** | Chosen. That is the long-run rate anyway, it needs no setting, and it is spent in shard order. |

A shard at twice the threshold ignores the budget, which bounds its restore. Steps are half as large as before, and each is
followed by a pause of three times its duration, unless a second log is waiting.

| Eight stores for 300 s, both clusters at once, one run | Before | After |
|---|---|---|
| Writes in the worst 20 s, MB/s, of which the log is 5 | 23.5 | 15.3 |
| Cores of the stores in the worst 20 s | 0.53 | 0.37 |
| Mean writes, MB/s | 10.1 | 9.5 |

What remains of the peak is probably the copying of the first bulk files, once half of their bases are replaced. With
scaled time, as above, `slice` wrote 2.88 times the changed bytes before and 2.86 after.

A rollback makes every closed log old enough to merge, so after the 2 s of deferral half of the stores started at once.
Each now adds a random part of `store.merge_delay_ms`. I first slowed repairs after a rollback too, but a dead store is
replaced only after five failure timeouts, so re-replication cannot cause the tick gaps right after a kill. The slow start
now follows the assignment of further shards, and has since become a ramp of 32 s. Restarting it at every change of
the groups would have slowed running repairs whenever another one ended. These two were not measured alone.

The first directed tests of the ramp failed. A repair accepts four chunks at once, and computed its wait from the rate at
that moment. At 2 MiB/s it thus stayed at an eighth for over 16 s, and kept waiting after snapshots had stopped. It now uses a
token bucket.

Removing a 120 MB file on this disk, which is mounted with `discard`, raised another file's sync from 3 ms to about 20 ms for
50 ms. A store does that once in each log's life, so it was left alone.

## Disk use during a rewrite

Rewriting every object of a 2.0 GB replica, whose first base was retained, ends at 4.0 GB. It peaked
at 6.1 GB, because each pack held deltas of every shard, so none could be removed until the last shard
had its new base. Plans now stop at 16 MiB of input instead of 256 MiB, so a pack holds a narrow range
of shards, and their inputs are collected at once. The peak is 4.6 GB, with about twice the files (one
run each). They have since been halved again, for [pacing](#pacing).

## Latency during a rewrite

slice.toml with every object rewritten in 60 s had a main number of 7.8 s, against a target of 2 s. The
four stores shared one disk and wrote 672 MB/s for 400 MB/s of deltas, so the first guess was that
compaction crowded out the log. That was the smaller cause. In a later run of the old code the disk took
over 800 MB/s at half utilization, with a p99 near 180 ms, and only the last window reached 1,008 ms.

The larger cause was in the servers. The last block of a multi-block delta waited until every earlier
write was acknowledged. Once a stall had made deltas larger than a block, a part took one sync for each
of its 16 shards, so the next deltas were larger still, and the state sustained itself. A later part
could also overtake its parent, be reported as a gap, and be sent again.

- **Pipelining.** Only a base holds back its last block. The window is 32 writes instead of 6, and a part
  starts after older ones are sent. An acknowledgement restarts the timers of the uploads behind it, and a
  timeout still repeats only 6 writes. These were not measured separately.
- **The throttle** (`store/throttle.rs`). For 2 s after a log frame of 100 ms or more, compaction and
  scrubbing start one step a second, and bases and repairs get about half their speed. Repair is not
  slowed further, because it restores redundancy. The deferral ends when the logs exceed the other files
  by 8 segments.

The disk's own speed varies, so the comparison adds 120 ms to every sync, in a world of 120,000 objects
that is rewritten in 8 s: about the same bytes per second. It has no tick load and 8,000 messages/s.

| Main number, alternating | Run 1 | Run 2 | Run 3 |
|---|---|---|---|
| Before | 11.8 s* | 6.8 s | 8.0 s* |
| Pipelining | 1.5 s | 5.6 s* | 2.3 s |
| Pipelining and the throttle | 1.1 s | 2.6 s* | 1.1 s |

| Full size, one run each | Before | Pipelining | Both |
|---|---|---|---|
| Rewrite in 60 s | 1,008 ms* | | 225 ms |
| Rewrite in 30 s | | 17.9 s*, and 122,002 actions refused | 9.0 s*, none refused |

\* Not `valid`: tick gaps above 100 ms, on a machine that other work was using. The run with refusals also
missed its rates.

The 30 s rewrite needs 800 MB/s, and the disk fell to 500 MB/s for about 25 s of the first run and 10 s of
the second, so that row does not compare the versions. It shows the limit that remains: no scheduling helps
once deltas alone exceed the disk.

During `--full` of the 120,000-object world, with no added delay, the main number was 119 ms before and
124 ms after (one run each). That disk was not slow, so the pacing of bases has no measured gain yet.

### The page cache and a disk that slows down

Later runs of the 60 s rewrite had 3 to 6 s again. The roofline comes from four threads that each append and sync 8 MiB:

| MB/s | The page cache grows | It is released after each sync | `O_DIRECT` |
|---|---|---|---|
| The first 25 to 40 GB | 520 to 640; about 1,900 with recently freed pages | 1,340 to 2,580 | 1,420 to 1,640 |
| Afterwards, alternating for 4 s each | **335 to 419** | 469 to 603 | |

The three replicas' logs need 420 MB/s, and creating the world has already written 25 GB. So the disk's slow phase, which
probably is the host's write-back, can begin during the rewrite. Two traced runs of the old code missed it, wrote 900 MB/s
and had 996 and 485 ms. A third, limited to 600 MB/s, met it for 22 s and had 9,863 ms. Its logs got 320 MB/s, and then
caught up at only 490. No run repaired anything, so a lagging third replica was not the cause.

- **Growing the page cache** took half of each log thread's time, at about 0.2 GB/s. A congested log now releases its cache
  after each sync, and the next frame reuses the pages. Doing so always, or `O_DIRECT`, would make every compaction and
  restore read the disk.
- **The throttle counted steps**, but a step takes a shard's whole backlog, so deferred compaction still wrote 40 to 110 MB/s.
  It is now limited to 4 MiB/s a store.

I could not produce the slow phase on demand: after 27 GB of other writes it ended before the rewrite began, and both
versions had 126 ms. The comparison therefore delays `fdatasync` as one queue of a fixed rate would; reads are not limited.
It rewrites 400,000 objects in 25 s, which is the same bytes per second. Every run was valid.

| 600 MB/s, and 380 for 8 s; alternating | Main number, ms | Cores of the stores | Memory, times the live bytes |
|---|---|---|---|
| Before | 3,033 / 2,976 / 3,049 | 1.94 / 1.89 / 1.82 | 1.57 / 1.58 / 1.57 |
| Both changes | 1,759 / 1,450 / 1,785 | 1.46 / 1.28 / 1.18 | 1.50 / 1.47 / 1.50 |

| A steady 480 MB/s, one run each | Before | The byte limit | Releasing the cache | Both |
|---|---|---|---|---|
| Main number, ms | 295 | 274 | 255 | 265 |
| Cores of the stores | 1.84 | 1.80 | 1.39 | 1.26 |

I had expected the old code to fail at 480 MB/s. It does not, because a log's frames grow until it has its share of a fair
queue. That table thus separates the changes only in CPU time.

At full size the new code had 410 ms and 1.21 times the live bytes, and 204 ms when limited to 600 MB/s (one run each).
A disk that stays below 420 MB/s still misses the target. Writing only two replicas meanwhile would need 280 MB/s, but one
store's failure would then stop snapshots until a repair ends, so it was not built.

## Restore after a silent machine loss

On slice.toml a restore took 1.7 s after the 2 s timeout. The first suspects were the fetch window and
the stores' TLS. A profile cleared both: the stores used 0.5 cores, and 77% of the servers' time was
the kernel's first touch of fresh pages, at about 0.2 GB/s for each thread. A crash probably
recovers faster because the killed server's pages are reused at once.

Survivors then touched their share of memory while the timeout ran, and freed it
when the loaders start.

| From SIGSTOP of a machine until `running`, alternating | Without | With |
|---|---|---|
| 1 GB a server | 3.09, 3.03, 3.04 s | 2.47, 2.53, 2.55 s |
| 2 GB a server, one run each | 3.85 s | 3.24 s |
| 2 GB a server, suspecting after 0.5 s instead of 1.05 s | | 2.80, 3.01 s |

Memory after the restore was the same. A false suspicion holds the reserve until the server answers.
With only three cores to spare no gain was visible. Loading the suspect's shards
speculatively also hides the fetch, and has replaced this: see [restore.md](restore.md).

Re-replication of 2 GB to each of three stores took 35 s, at the default rate limit.

## Mistakes

- **A second `fsync` proves nothing.** After a failed sync and a restart, the bytes read back and the
  next sync succeeds. A start therefore rewrites each unclosed file's last frame. The first version
  stopped garbage collection until then, so a store that restarted on a full disk could never free
  space. The second let an unconfirmed copy displace its durable original; the simulator caught it.
- **"A layer that reappears is harmless" is false for a corrupt one.** The window looked too small to
  matter. The simulator found a restart that indexed the bad block again and collected its repaired
  copy. Hence the `.damaged` marker.
- **Repairing only complete snapshots can deadlock.** A store that missed a new world's base could not
  count toward the first snapshot, and nothing was complete to repair. Gaps in open epochs are
  repaired too.
- **A plan that always starts at shard 0 starves the rest** once writes outrun it, and then no log is
  ever emptied. A pass now resumes where it stopped.
- **Fuzzing with recomputed checksums** produced `covers` outside a layer's span, and a wrong image.
  Directories are validated.
- **A test that could not fail.** Removing the stale-catalog check left its test green, because
  another rule also protected that scenario. The test now fails without the check.

## The thresholds of compaction

Closed logs are emptied and removed. So are files that are less than half live, once their garbage
exceeds a sixteenth of the archive. For each shard with data in them, compaction does one of these:

| Condition | Work |
|---|---|
| The merged deltas have reached `store.fold_percent` of the base, the pass has budget left, and space is not low or no retained snapshot needs the old base | Writes a new base for the newest snapshot |
| They have reached twice that | Writes a new base, for a retained snapshot too |
| The base is [outdated](../../docs/archive-format.md#pages), and space is not low | Writes a new base for the newest snapshot, for about 256 MiB of shards in each pass |
| A merged delta is followed by 16 times its size | Merges from that delta on |
| Before a retained snapshot, it is followed by twice its size, and they are at least 4 merged deltas (32 if none of that span is still in a log) | Merges from that delta on |
| Otherwise | Merges the deltas that are in logs |

The budget of a pass is the size of the deltas that the previous pass merged, divided by `store.fold_percent`. Shards that
reach the threshold together thus get their bases over several passes. A restore reads at most about twice the base on
average and three times for one shard, plus one log's worth of deltas, however long the world has run. Retained snapshots share layers up to the next new base. Compaction never removes
a retained snapshot or one that is being read, and leaves the last `store.merge_delay_ms` unmerged.

Compaction works in steps of about 8 MiB of input, within the [bulk budget](../../docs/archive-format.md#the-bulk-budget). It pauses for 2 s when a server
starts to load from the store, and after a rollback for 2 s plus a random part of `store.merge_delay_ms`, unless a second
closed log is waiting. For 2 s after a log sync of 100 ms or more, the log is dropped from the page cache after each sync.

Garbage collection keeps the paths to the retained, newest complete and open snapshots. It and
compaction stop while the catalog is older than the store's watermark. A store that trails the others works up to
its own newest snapshot, and a shard with no snapshot of the current generation keeps every layer that it has. Anything more needs [a proof](../../docs/archive-format.md#deletion-proofs).

A store that is [low on space](../../docs/manager.md#retention) empties the files with the most garbage first, and then merges each shard's layers
between retained snapshots. Only a whole file frees space, so a file is closed at a 72nd of the disk's space, or at 256 MiB, if
`store.segment_bytes` is more. A new base leaves one and a half times compaction's reserve free, unless the old one's file can then be emptied.
Each compaction waits for the removal of the files that the last one has emptied, and writes no base across a retained snapshot.
In a file that is too large to empty, as one from a larger disk is, the store frees the garbage by punching holes, unless the file is damaged.

A world that becomes idle compacts its last log once, within `store.segment_age_ms` plus `store.merge_delay_ms`, and then
its stores write only their `recovery` checkpoint, once a minute. The managers log its tick once a second.

## The timeouts of a fetch

A request names its own hot tags, so a layer with other tags costs time but gives the same answer. For a query of rows, the store
first merges the shard's deltas in the log, in memory. It keeps that result for 20 s for a server's further queries.
A miss precedes all other reads. A page that fails its checksum ends the transfer as a bad block does.

| Event | The client's response |
|---|---|
| A store refuses the connection, has no path, or sends a bad block | Asks the next store at once |
| A store does not answer the first request | Also asks the next store after 100 ms |
| The first chunk of a rollback's load or of a miss is late | Also asks a further store every 0.3 s, and continues with the first that sends a chunk |
| A store falls silent during a transfer | After 0.8 s, starts again with the first other store that answers |
| A store's read takes a failure timeout, or a failed read may hide the path | The same, because the store stops answering. It still counts as a possible source. |
| A chunk is lost | Requests it again within 100 ms |

A store keeps a transfer's files until it ends, or has had no request for 30 s.

## When logs are prewritten

| Topic | Rule |
|---|---|
| When | At 4 frames a second or more, 32 in `store.segment_age_ms`, and up to 16 MiB/s, unless `store.prewrite_logs` is false. |
| Source of a file | A log that compaction has emptied. The first two logs under load are therefore appended, which takes about 45 s. Only if frames average at most 16 KiB does the store write files of filler at once, within compaction's share of the [bulk budget](../../docs/archive-format.md#the-bulk-budget). |
| Space | Up to four times `store.segment_bytes`, and usually two logs. The store frees it before space is low, after a read fault or a disk error, and once it has been idle for `store.segment_age_ms`. |

## The limits of a store's queues

### Limits

| Limit | Value |
|---|---|
| Queued writes, for deltas and for bases each | 128 MiB; further writes are dropped, and retransmitted |
| Writes that wait for a placement | 64 MiB, for 2 s each |
| Concurrent repairs; concurrent chunk reads; open transfers | 8; 8, or 16 with misses; 8,192 |
| A merge's memory | The final changes of one shard's unpaged layers, and two blocks of each paged one |
