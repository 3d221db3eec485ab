# A cold start completes the newest stored epoch

## Problem

An independent model tester crashed one follower, made payments durable, killed every node within 0.5 s and emptied the other two managers'
disks. The world resumed from the follower's catalog, without the payments, although all three stores had them. The leader compared its catalog
only with the stores' watermarks, and a watermark reaches the disk with the next frame, up to 0.5 s after clients were told.

## Options

| Option | Verdict |
|---|---|
| Announce `durable` only after stores have synced the watermark | Adds a round trip and a sync to every snapshot. Not built. |
| Also compare `pins` and the checkpoint | Built, but it catches only named snapshots and changes of the placement. |
| Refuse a Raft restart with two empty disks | Old disks look like current ones, so the bug remains. |
| Block whenever the stores have a later epoch | An ordinary crash of a busy world often leaves one. |
| Start a catalog reconstruction whenever they do | It needs all stores but one, so a cold start without a rack would block. |
| Continue the later epoch at once | Built first, and removed: see below. |
| Complete the later epoch, then continue it | Built. |

An epoch on one store is ambiguous: either it never completed, or the other disks are old. The first version started a generation on it,
pinned the catalog's snapshot as a `fallback`, and kept clients out until the next snapshot. An epoch on a quorum became the base without an
audit. That broke P1: timers and messages ran on an unaudited state, an epoch that failed its audit would have halted the world, and the
benchmark's and the simulator's checks had to be loosened to accept it.

Two repairs were considered:

| Repair | Verdict |
|---|---|
| Start the generation, but cut once before any handler runs | No new message, but the base is still an incomplete epoch. If it fails its audit, stores may already have merged away the durable epoch before it. |
| Finish the round in the old generation | Built. Each layer ends with the totals that its server would have reported, so stores can answer an `AuditRequest` by reading one block for each shard. The directive names the `candidate`, and stores that lack it repair it like any open epoch. The leader then commits an ordinary `Complete`. |

The second removed `fallback`, the history that a cold start began for it, and every exception in the checks. `manager recover` has no old
generation in which to replicate, so it uses both: the stores' audit chooses its base, and one cut precedes the first handler.

## Misreads at the end of a log

With old manager disks, stores that misread only the last frames still lost the last snapshot. They did report a `read_error`, until the stale
leader's first directive: the store had that directive's `complete` for every shard, and concluded that the damage hid nothing newer.
A directive now says whether its leader has cut or started the generation (`is_confirmed`).

The first fix let only such a leader supersede damage. Four simulator tests then failed: any old corrupt file on two stores blocked a cold
start for good. So an unconfirmed leader's snapshot still supersedes damage that cannot hide an open epoch: that outside the newest log, if
no open delta lacks its parent. Two tests still failed, in which two stores had lost their newest logs. Nothing tells that from misreads, so the
cold start waits for `--accept-data-loss`. The simulator's operator gives that only if the damage is permanent, and no loss is excused.

## The stores' reports

The first design asked the stores for inventories. Each has a whole placement, 68 kB at 1,000 machines, so the leader would have decoded 68 MB
for each round of statuses. `StoredHead` is in every status instead, and lists epochs only until the leader's first cut.

## What remains

A store that is late for the cold start cannot be told from a dead one. `manager.cold_start_needs_all_stores` trades availability for that
case. It is off because the promises require a cold start to succeed without one machine.

## Abandoned branches

A fork retains the last stored epoch of each abandoned branch, which may never have been complete. The simulator found handlers running on
one after `snapshot restore`. A generation whose base has no completion record now completes a snapshot of it first, as after `manager recover`.
An audit during the fork was rejected: a damaged abandoned branch would then delay the chosen one.

## What a cold start does with the stores' reports

When no server has survived, nothing confirms that the managers' disks are current, so the leader compares its catalog with the stores.
It waits for two stores of some replica group, and `T` for the others. While two stores of one group cannot
read their newest logs, the cluster is `blocked` until they can, or until `manager recover --accept-data-loss`.

| The stores have | Result |
|---|---|
| A placement or a completion that the catalog lacks | `blocked` until a newer catalog returns, or `manager recover` |
| A later epoch, with at least one copy of every shard | The leader audits it, has it copied to a second store, and starts the world from it. |
| The same, and no second store can copy it | `blocked` until one can, until the only holder is down, or until `manager recover --accept-data-loss` gives that epoch up |
| A later epoch that fails its audit | It is discarded. |
