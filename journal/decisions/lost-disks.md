# Two lost disks

## Problem

If the only two stores with the newest snapshots lost their disks, saving stopped until an operator restored an older snapshot, although every
server still had the world in memory. After that restore, `server drain` hung: retained snapshots that no store had kept every store from
counting as whole.

## Decisions

| Question | Chosen | Not built |
|---|---|---|
| Who repairs? | A server whose part has had a gap on a quorum of stores for the failure timeout writes new bases. A base only adds a layer, so a false alarm costs only I/O. The leader cuts an idle world to provoke the gap. | A full snapshot by the leader, which rewrites every group. |
| A retained snapshot that no store has | It stays pinned, `status` names it, and it holds nothing up. | Releasing it. An empty disk may only be unmounted, and the other groups' shards would be gone for good. |
| A retiring store that does not answer | It stays a holder while it may have the last copy, until it is both dead and removed. | |

## Failures on the way

- The first rule also required that no store had acknowledged the part. But an acknowledgement can precede the loss of that store's disk.
- The repair still started only in some runs. The oldest part was repeated every 200 ms, and each answer deferred the retransmission of later
  parts by 250 ms. Two other explanations, a stale acknowledgement and an idle world, were tried first.

## Result

With two stores of six stopped for good and a third behind, a 400-object world saved again after about 5 s, with no rollback. A drain and both
`machine replace` commands then finished. Bases are written at the pace of a full snapshot; a large world was not measured.

## Cuts for the repair

A base starts at a cut, and at most 16 snapshots are open. In the simulator, servers with full journals used up the four reserved cuts before
the loss was detected, and saving did not resume. The last two cuts are now for this repair alone. A server asks for one a quarter of the failure
timeout after it has queued its bases, so that one cut serves all servers. That delay is a precaution: 12 simulated servers also recover without it.
Once every cut is used, a rollback frees them ([bug-repair-cuts-used-up](../bugs/replica-groups/repair-cuts-used-up.md)).
