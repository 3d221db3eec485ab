# Evicting cold rows

## The problem

A world had to fit in the servers' memory, although most objects are idle for hours. [Lazy loading](lazy-loading.md) had every
mechanism for a nonresident object, but assumed that residency only grows: one minimum epoch for each shard, a full snapshot that
waits for every row, a drain that ends when its target has them, and a check of another build's values that keeps them.

## Options

| Question | Options | Choice |
|---|---|---|
| How is a change detected? | A stamp in each object, set by every write; the journal | The journal, read at each cut and before each step. An object has one spare byte, and no write path can bypass the journal. |
| Which object goes? | Exact LRU; CLOCK with a counter | CLOCK, in a map of the resident objects. A pass over the table would mostly visit nonresident ones. |
| Which minimum epoch? | The snapshot at which the rows are dropped; that of the pass which last found the object in use | The latter. A store caches one view of each shard, and a higher epoch makes it read the shard's log again. |
| A full snapshot | Load and pin one shard at a time; merge a stream from the stores into the base | The merge. After a lost chain all bases start at one cut, and pinning would then need the whole world in memory. |
| World creation | Exceed the limit until the first snapshot; run genesis twice; upload before the first cut | The upload. Genesis need not be deterministic. |
| When does a drain end? | Never wait; wait until the target is resident or full | The latter. A server below its limit then keeps the last resort after lost disks. |
| A new build's check | Load each shard whole, then evict; stream the rows through the check | The stream, which [standbys](lazy-loading.md#standbys) use too. |

An early base is the one case in which evicted rows are in no complete snapshot. Nothing is durable yet, and no handler has run, so the
leader starts a new generation if the stores lose them.

## Results

One run of `eviction-slice`, ten servers of 2 GB with limits of 510 MB, was valid with a main number of 36 ms. Its 96,127 misses had a p99 of 7 ms, and the
nodes needed 9.5 GiB. [docs/loading.md](lazy-loading.md#eviction-components-and-large-servers) has the command. No other policy was built or timed.

## What went wrong

- **An action ran on an evicted actor.** Requests skipped the check of residency while the server had no loader, and a new world's shards got
  theirs up to half a second late. The handler failed with `internal`, which the simulator accepts. Only the panics in a sweep's log showed it.
- **Splits never ended.** A misplaced object was fetched, and evicted again before the next search for misplaced objects. An object that a miss
  has installed now stays until it is used, for up to 10 s.
- **A timer waited for itself**, which [lazy loading alone could cause](../bugs/ticks-and-game-api/timer-waits-for-itself.md).
- **The simulator's players are all connected**, so none was ever evicted. Plans with a limit have six more without a client.

## Not built

After two lost disks, a third store may have an older snapshot that is still above an object's minimum epoch. A miss asks only for the newest.

## Standbys, drains and full snapshots

A patch's standby and a server with a limit read the cold rows for the check of another build, but do not keep them. A full server fetches cold rows only for misses.
A full snapshot takes the evicted rows from the stores, without installing them.
