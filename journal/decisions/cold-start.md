# A cold start continues the newest stored epoch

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
| Continue the later epoch | Built. Every epoch whose layers all exist is a consistent cut. |

An epoch on a quorum is as durable as a complete snapshot, and lacks only the audit, which the next snapshot repeats. An epoch on one store is
ambiguous: either it never completed, or the other disks are old. Continuing it would let one more lost disk block a world that has a
complete snapshot on two others. So the catalog pins that snapshot as its `fallback`, and no client connects before a new one is complete.

The first design asked the stores for inventories. Each has a whole placement, 68 kB at 1,000 machines, so the leader would have decoded 68 MB
for each round of statuses. `StoredHead` is in every status instead, and lists epochs only until the leader's first cut.

## What remains

A store that is late for the cold start cannot be told from a dead one. `manager.cold_start_needs_all_stores` trades availability for that
case. It is off because the promises require a cold start to succeed without one machine.
