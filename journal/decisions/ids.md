# Ids that a busy zone cannot use up

## The problem

An id was 14 bits of shard, 30 of a counter that restarted in each generation, and 20 of generation. A zone that
generated 2^30 ids without a rollback failed every later `mint_item` and `publish_event`, with no warning. At 250 ids
a second that is 49 days, so the more reliable the cluster, the sooner it happened.

Ids must stay 64 bits, keep their shard, and never repeat one that a client saw in an epoch that was then lost. The
outbox also needs them to increase within a shard. That leaves 50 bits, the *serial*.

## Options

None but the last was built; the figures are arithmetic.

| Option | Why not |
|---|---|
| Start a generation when a counter is nearly full | A generation costs a rollback of the whole world. |
| Derive the serial from the epoch | It spends serials while idle: 2^17 for each epoch last 18 years at 15 cuts a second, and cap a burst at that. |
| The leader leases ranges | It needs a request, a field in the placement, and a zone that stops while the leader does. |
| A random serial for each history | Ids no longer increase, and a history can hit its own ancestors: about 7% with 1,000 histories and 8 × 10^10 ids. |
| **Add instead of concatenating** | Chosen. |

`serial = generation × 2^30 + (the history's first epoch − 1) + counter`, and the counter never restarts.

- **A rollback** lowers the counter by what the lost epochs generated, and adds 2^30. A limit for each epoch
  (`MAX_IDS_PER_EPOCH`) makes the first smaller than the second.
- **A restore** can lower it by any amount. The first draft missed that. Each audit now carries the highest counter,
  the catalog keeps a bound on it, and a restore skips that many epochs.
- **Siblings** that cannot know of each other differ by their random first epochs. With `n` ids each in one shard and
  generation, they overlap with a probability of about `n` in 2^35 after a cold start, and `n` in 2^39 after a recovery.
- **Ids of format 1** are below `(generation + 1) × 2^30`, and an upgrade starts a generation.

On a cluster of three servers, one zone generated 1.1 × 10^9 ids in its first generation. Its ids then kept increasing
through a server's crash, a restore of a snapshot from before them, and a cold start.

## What remains finite

Each of these alone would use the 2^50 serials: 140,000 years at 250 ids a second, a million rollbacks, 30,000 cold
starts or restores, 2,000 recoveries, or 290 successive restores from a backup. A wider random skip would make siblings
safer and allow fewer restarts. `status` warns from half of the range.

A `backup restore` has no catalog, and so no bound on the counters. It skips at least 2^40 serials, which is exact only
while no zone generated more than that after the restored snapshot.
