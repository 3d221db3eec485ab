# Standbys were never all ready, and an activation waited for a minute

**Found by** a run on 125 hosts, and reproduced on one by an independent model tester.

**How it showed.** `patch status` never showed every standby as `ready`. `patch activate` paused the world 59 s after its start, and the new servers had no probations.

| Cause | Fix |
|---|---|
| A standby counted as `loading` whenever it followed a newer snapshot, and in a large world one pass follows another. | It reports the shards that it has checked before. `patch status` and `patch prepare` take that as ready; the activation does not. |
| After each move, the target's standby read all cold rows of the shard again, at the bulk rate. That was 50 of the 59 s. | The patch keeps the last snapshot at which every shard was checked. A new load starts there with the hot rows, and checks only later changes. |
| The activation waited for every handoff, and nothing kept new ones from starting. | While it waits, the leader cancels the moves for balancing and probations, and starts none. Drains and stops go on. |
| A rollback changed the preload, which discarded every unfinished pass with its tables. Found by reading: after a zone's loss those standbys read their whole shards again, beside the recovery. | A rollback within one history keeps the preload, and the standbys keep their loads. |
| `swap_servers` did not pass probations on. | It moves each record to the standby. |

The leader now also replaces a preload that the stores have lost, for which the standbys would wait without end.

**Rejected.** Leaving a moved shard with its first standby needs no load at all, but would activate it on the slow machine that it had just left.
Counting the follow period from the end of a pass only makes `ready` last for 5 s in each cycle.

**Tests.** The simulator's `patches::moves`. Only a tester's script on real processes covers the lost preload.

**Cost.** A prepared patch pins a second snapshot. A slow machine keeps its shards for as long as an activation waits.
