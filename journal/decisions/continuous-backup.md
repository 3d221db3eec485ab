# A continuous backup is segments on top of ordinary copies

## Problem

A lost site cost up to ten minutes of play: five between retained snapshots, and five between pushes. The goal was 30 s, with traffic that
follows the changes. The customer changes roughly 70 MB/s (estimated from 2 million messages and 100,000 payload writes a second), in about
1,000 shards of 254 MB.

## Options

The figures are computed, not measured.

1. **Push every few seconds.** Each push writes an object for each shard and lists every layer: 17 million requests a day at 5 s. A chain
   of 288 layers would end after 24 minutes, so the whole world would be uploaded 60 times a day. A push that renews shards takes minutes, and
   the backup would stand still meanwhile. `--keep 288` would cover 24 minutes instead of a day.
2. **The same, with renewals spread over the pushes.** That bounds the pause at one shard (13 s at a store's 20 MB/s), but leaves about
   16,000 objects for each shard, which every prune lists.
3. **Fine deltas that a background job replaces by merged ones, in the same manifests.** A prune finds layers by their names and keeps all
   alternatives, so the fine ones would never go. Rewriting a manifest also breaks a restore that has already read it.
4. **Chosen: a separate stream of segments.** Pushes, prunes and take-overs stay as they are. A restore is the newest copy plus the segments
   that continue it. The changes are uploaded twice, and in return no object is ever rewritten, a slow push delays no segment, and old
   segments go without a look at any manifest.

## Details that took a second attempt

- Segments were first keyed by their start, and written with a conditional `PUT`, as a log. A follower that restarts after its pin has
  expired cannot continue from the last segment, and has to start at the copy again, whose key is then taken. Naming both ends, with
  fingerprints, lets several routes exist. Two followers at once need no coordination either.
- The segments must pass through each retained snapshot, or they would stop counting when that snapshot is pushed.
- `snapshot create` looked like a simple way to get a first anchor, but it retains its snapshot for good. A push takes a pinned one instead.
- A push compares the cluster's history with the last segment, not the last copy. Otherwise a stale disk image could push a copy that hides
  minutes of newer play.
- The limit of 288 layers made an unchanged shard cost its whole size each day. The limit now grows with the base.

## Result

At the customer's background load on 250 local servers, the follower uploaded 48 MB/s, and the backup was at most 5.9 to 8.8 s old in three runs with
the default interval of 5 s. [The method](../../docs/performance-operations.md#losing-a-site) has no wide-area link.

The markers in `pending/`, `fences/`, `forks/` and `displaced/` are unchanged. One numbered log would order pushes, prunes and take-overs more simply, but
it needs its own compaction, and a paused writer must not recreate a compacted entry. Segments needed none of it.

## The numbered log, judged again

The log was reconsidered from the code, without a prototype, and rejected. The three marker modules have 189 lines.

- A log orders decisions, but the dangerous step is a prune's unconditional `DELETE`, which may follow its decision after any pause. A push
  would still have to announce its layers, with an expiry for a killed push. That is `pending/` under another name.
- `displaced/` and `pending/ID.json` hold manifests. They are data, and would stay beside the log.
- Released backups have all four kinds, so their readers would stay. A released `backup prune`, which runs from a timer with its own
  binary, ignores a log, and would delete the layers of a push in progress. The new code would have to write both, or lock old binaries out.
- Operators resolve a fork by deleting files. A log needs new commands for that.

The result would be more code, a format change, and nothing that a user notices. Reconsider it if a fifth kind of marker is needed.
