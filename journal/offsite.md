# Off-site copies

## Problem

Replicas do not survive the loss of a site or of every disk. A copy must be cheap every five minutes, survive an
interrupted upload, and start a cluster of another size. Only the chosen options were built; the others were rejected
by reasoning, and have no measurements.

## What is copied

| Option | Verdict |
|---|---|
| The stores' files | Three replicas, rewritten by each compaction, and tied to one set of replica groups. |
| Content-addressed chunks of each shard | Needs no chains. But changes are small and scattered, so after five minutes nearly every chunk differs, and each push reads the whole world. |
| **The layers that a store serves from the previous copy to the next** | Chosen. `Fetch` already picks the smaller of a delta and a base, and the blocks have checksums. |

On 400,000 objects the first push was 131 MiB, and three pushes 10 s apart were 6.6, 3.9 and 4.3 MiB. A fresh snapshot
is served as unmerged deltas, each with a tail, so a short interval costs more per second than a long one.

A layer's key is its identity, and the manifest is written last. Resuming is therefore one `HEAD` for each possible
key. Listing the layers instead would read about 576,000 keys for one day of 2,000 shards.

## How a new cluster gets it

| Option | Verdict |
|---|---|
| Write store files and a catalog offline | A second writer of both formats, and a separate download step on each machine. |
| Upload to empty stores, then `manager recover` | Stores would have to accept writes outside any generation. |
| **Read it in place of the game's world creation** | Chosen. Servers download in parallel, and the existing first snapshot writes the bases and audits the result. Stores did not change. |

`up` took 0.9, 1.0 and 2.6 s for 146 MiB on 5 servers (development build, busy machine).

## Numbers that must not repeat

The lost cluster ran on after its last push, and clients and back ends saw its ids. `manager recover` skips 16
generations and 2^20 epochs, but it has the stores to tell it where the cluster was; 2^20 epochs are only 29 hours. A
restore skips 1,024 generations and 2^32 epochs. A fixed skip alone gives two restores of one copy the same ids, so each
also creates a claim in the backup, conditionally, above every earlier claim.

That left two holes: two copies of a backup have no common claim, and the lost cluster can outrun the skip. Neither
can be closed with certainty, because the clusters cannot communicate.

| Option | Verdict |
|---|---|
| Derive the generation from the wall clock | 20 bits give one generation per quarter of an hour, which a crash loop outruns, and two restores in one quarter collide. |
| Refuse a backup that is not at the location of its push | Blocks the recovery from the only surviving copy, and misses equal paths on two hosts. |
| Stop generating ids 1,024 rollbacks after a push | Stops a game whose owner has merely given up backups. |
| Permute all ids with a random key | Scattered ids collide sooner than ranges: 10 million in a shard of each cluster give about 9%. |
| **A random skip, and a random start of the 30-bit counter** | Chosen. The start is the restore's first epoch modulo 2^29, so no stored format changes. A collision needs the same generation and overlapping counter ranges. It halves the ids of one shard in one generation at worst, and leaves 340 restores of 1,024. |

A third number was not in the plan: session rows hold connection ids, whose high part is the Raft term. A new cluster
starts at term 1, so a player with a higher stored id is refused as `replaced`, as the test shows without the fix. Removing the session rows
would orphan started actions and change the digests of migrating objects. The leader adds the first epoch to the term.

## Credentials

`object_store` falls back to the instance metadata service when its builder has no credentials. `Location::S3` cannot be
constructed without them, and the builder always gets a static provider, which takes precedence. The endpoint has no
default either.
