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
key, and a download of those that exist.

## What a successful push means

The first design had two wrong assumptions: that a lower snapshot id of the same cluster is an ancestor, and that a
layer stays as it was written. A cluster that returned to a disk image joined two histories into one chain, which passed
`backup verify` because a recount sees assets and not components. After the loss of a base, every push and prune still
succeeded.

| Option for histories | Verdict |
|---|---|
| Compare each new copy's rows with the stores' | Needs no lineage, but reads the whole world from the live stores every five minutes. It became `backup verify --compare`. |
| Order copies by a sequence number, and let any fork start a base | A stale image or a staging clone would then become the newest copy, and its prune would delete the real world's. |
| **Extend only an ancestor; start a base after a fork that the lineage records; refuse any other** | Chosen. A layer's key also has a hash of the history and of the leader's record of that snapshot (time, tick and size), so an interrupted push from a clone is never resumed, even with an equal history id. |

Chains of format 1 may be mixed already, so none is extended. That costs one full copy.

| Option for damage | Verdict |
|---|---|
| Download every chain at each push | Complete, but up to twice the world and 576,000 requests every five minutes. |
| List sizes | Misses a flipped bit. |
| **List ETags, download the chains whose ETags changed, and scrub the others for 10 s** | Chosen. On MinIO on loopback with 50 MiB, a push with nothing to copy took 0.2 s with a whole scrub, and 0.1 s without. Silent corruption in a copy that takes over 10 s to read can outlast several pushes. |

Retention chooses a snapshot when it completes, so an idle world's last one is never retained. Copying the newest snapshot
at every push would cover that, but doubles the number of copies. A push copies it only if the leader reports that it is idle.

## Pruning

Prune built the set of all paths of all manifests, and each manifest listed each chain's epochs: quadratic in the chain's
length twice. It now reads only ids, times and names, and follows `FROM-TO` backward in one shard's listing at a time.
That also works for a damaged manifest. Format 2 lists the epochs once.

A synthetic day in format 1 (290 manifests, 599 MiB; 2,000 shards; 580,000 layers; tmpfs), with nothing to delete, at a
load average of 40 to 130 on 32 cores, in alternating runs:

| Build | Time | CPU time | Peak memory |
|---|---|---|---|
| Before, release profile | 90, 97 and 87 s | 73–74 s | 1,138–1,151 MiB |
| After, development profile | 2.6, 5.6 and 4.8 s | 10 s | 140–144 MiB |

Deleting 2 manifests took 12 s, and deleting 287 with their 576,000 layers 37 s (one run each).

Leases would protect a push in progress, but a paused process outlives its lease and a killed one blocks pruning. Instead,
a layer that ends after the newest manifest keeps everything that it builds on, and a push lists the manifests before it
commits. If a prune could have seen a newer copy, the push sees it too, and continues from it. A push that is paused between
that listing and its write checks its copy afterward, and deletes it if it is broken. A prune that is still running then can
leave that older copy damaged until it expires; the newest is not affected. Three concurrent loops of 12 snapshots, pushes
and `prune --keep 1` had no failure, on MinIO or in a directory.

## A silent server

One `PUT` carried a whole shard, so the timeout was 15 minutes. `reqwest`'s read timeout looked like the remedy, but it
also runs while the request is being sent. So large layers go in parts of 8 MiB, with 24 MiB in flight, under a read timeout
of 30 s. With MinIO paused before a push and during one, the push failed after 60.2 and 60.7 s.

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

## A drill took over the location

A restored cluster's first push locked the old one out, and the manual only warned of it. A drill that copies production's timers does that within
five minutes.

| Option | Result |
|---|---|
| Refuse only if the old cluster has pushed since the restore | Rejected. The two timers race, and an idle world pushes nothing. |
| An option of `backup restore` | Rejected. An operator who omits it finds out after players have returned, when a second restore would lose their play. |
| `backup push --take-over` | Chosen. It stores nothing, and the refusal names it. A recovery script from `0d98a56` now fails at its first push, with that error. |

A clone of the directory and its disks is still indistinguishable from a cold start.

## Pushes and prunes under damage and concurrency

| Condition | `push` | `prune` |
|---|---|---|
| A layer of the newest copy is missing, corrupt or unreadable | Warns, and copies that shard whole. Older copies that need the layer stay damaged. | Fails, and deletes no snapshot. |
| A manifest is damaged | If it is the newest, replaces it or copies a later snapshot. | Warns, as `list` does, and keeps it and its layers until you delete the file. |
| A segment is damaged | Ignores the segments. `verify` and `restore` fail, and say how to choose an earlier snapshot. | |
| A manifest cannot be read, or a directory cannot be listed | Fails, unless an intact manifest is newer. | Warns and keeps that copy, or fails. |
| No running store has all of a retained snapshot | Copies the later ones, and then exits with 1 and names it, also in `omitted_snapshots`. No later push copies it. | |
| `snapshot restore` or `manager recover` left the newest copy's branch | Copies every shard whole. | |
| A `snapshot restore` is in progress | Waits for it, and fails if the cluster is blocked. | |
| The cluster is another world, a stale disk image, or a clone that diverged before the newest copy or segment | Fails, and writes at most a [marker](../../docs/backup.md#clones-of-volumes). Push to another location. | Expires no copy before a marker in favor of a later one. |
| The cluster was restored from this backup, and has not pushed yet | Fails without [`--take-over`](../../docs/backup.md#continuing-the-backup). | |
| The cluster has started from a copy of its files | Fails without [`--take-over`](../../docs/backup.md#continuing-the-backup). | |
| Another push commits first | Continues from that push's copy. | Keeps the layers of a push in progress. |
| Another cluster takes over while a push is paused | The paused push fails, and its copy does not become the newest. | |
| Another cluster takes over during a prune | | Keeps that cluster's layers. Those of a cluster without a listed copy stay for at least 7 days. |
| Another prune deletes the copy that is being checked | | Checks the newest one instead. |
| The managers' catalog lacks the newest copy's history | Fails until `manager recover` has finished. | |
| A push names a copy during a prune | | Keeps it. |
| An S3 response is truncated or lost, or a server error | Repeats the request. | The same. |
| The S3 server is silent | Fails after about a minute. | The same. |

The check lists every layer of the newest copy, and downloads each chain whose ETags have changed (in a directory: inode,
size or modification time). Corruption that changes no metadata shows only in a download, so the check also scrubs: it reads
the whole copy, so each push, and each prune that deletes a snapshot, downloads as much as a restore does.
`--scrub-seconds N` limits the scrub to `N` seconds from a random shard on, and then the command can miss such corruption
until the daily `backup verify`. Use it, or 0, where downloads are slow or expensive and the storage has checksums of its own.

## Ids after restores

A restore records its numbers in the backup, so it needs write access, and two restores share no id. Ids last for about 290 successive take-overs,
or fewer if drills without `--clone` precede them.

Two clusters can reach the same generation if they come from separate copies of one backup, if the lost cluster rolled back over 1,024 times after
its last push, or after about 170 restores without a take-over. If each then generates `n` ids in one shard in that generation, they share one with a probability of `n` in 2^39.

## How a push writes

A push writes one object for each shard and snapshot, and the manifest last. After an interruption, the next push
skips the objects that are intact, and a prune deletes staging files (`NAME#1`) after 10 minutes. A shard is copied as a delta from the previous copy, and whole when its
deltas outweigh its base or its chain is long. A push or a segment holds at most 13 shards in memory, and needs an uplink of about 7 Mbit/s.

Manifests have format 2. Those of format 1 can be listed, verified and restored, but their chains are not extended, so the
first push onto one copies the whole world.

## The size of a restore's jump

Generations start a random 1,024 to 5,119 above any that the backup knows, and snapshot ids a random 2^32 to 2^40 above. The first snapshot id is added to each object and item id too.
