# Splitting a crowded zone

## Problem

A zone was one shard, and the balancer moved whole shards. So a crowd in one zone overloaded one server for good,
and all the balancer could do was to copy that server's other shards away. In a test game, 4,000 players in one zone kept
one server 62% busy while five others were idle.

Whatever divides a zone has to leave three things alone: the stored worlds of the first release, the games written for
it, and the promises.

## Who holds a part of a zone

None of the rejected options was built, so they have no numbers.

| Option | Why not, or why |
|---|---|
| Create shards | The shard count is in the stores' indexes, the audit, the catalog, backups and the outbox's API. Each snapshot would need its own count, and a merged shard could never go, since ids name it as their home. |
| Spare shards from world creation | Existing worlds have none, and each shard adds work to every snapshot. |
| Divide the objects by a hash of their ids | No geometry, and it divides even a crowd on one point. But every part needs replicas of the whole zone at any view radius, and most messages between neighbors cross servers. |
| **Existing shards host rectangular cells** | It needs only ordinary migration, which every snapshot already handles. Stores, catalog and cut are unchanged. |

The cuts form a k-d tree, and go through the median of a sample of 128 positions. A quadtree would spend its first levels
on empty area when the crowd is in a corner. Any hosted leaf can be removed, and its sibling takes its area, so cells
that a crowd has left do not accumulate.

## Where the split is stored

I first meant to put it in the placement, which already says who owns what. But a restored snapshot or a backup would then
have objects in hosts that the placement does not name, and their views would have gaps until they had drifted home. It
would also have changed the Raft log's format.

So a split is a row, and is saved with the objects. Rollback, cold restart, restore and backup needed no code. The zone's
server sends each version to **every** shard as a counted message. Sending it only to neighbors and hosts needs a relay
protocol for the case in which two adjacent zones change at once. The price is one message for each shard and change, and a
row of about 10 bytes in every shard for each zone that was ever split.

The split decides only where an object should be; the directory finds it wherever it is. That is why the leader can send
orders without Raft: a lost one is planned again, and a repeated one names a version that is gone.

## Games of the first release

An object in a host keeps its zone in a row, so `get_shard`, `migrate_to` and `create_object` mean what they meant.

Systems cannot be made transparent. One run can read the zone's object and change every player of the zone, which is
exactly the work that a split has to spread.

| Option | Result for an existing game |
|---|---|
| The host's run sees its guests | The swamp's poison hits players who are elsewhere, and misses some who are in it. |
| One more run for each cell | A system that spawns one monster a tick spawns several, and cannot reach the zone's object. |
| Guests are hidden from systems | Their health stops regenerating. |
| **A game with a system must opt in**, and then gets the first behavior | Nothing changes until it does. |

After the first version had landed I found one more difference. An object without a position, such as the zone's own,
could read the replica of any object in its zone, and now saw only those near its shard's cell. The zone's own shard
therefore gets replicas of the whole zone.

## Views and pacing

| Rule | Without it |
|---|---|
| A new split waits 20 ticks before objects move. | The first arrivals get frames from a host that has no replicas yet. |
| The previous cells get replicas until every shard is drained. | Objects that wait for their turn lose sight of their neighbors. |
| A handler does not migrate an object that is waiting for its turn. | In a crowd that moves on every tick, half of it migrates in one tick. |
| A new border has no hysteresis until the change ends. | A crowd that is under 8 units wide stays where it is. |

The first three were removed on purpose, and `testing/split_tests.rs` failed each time; the first and third were removed together.

## What the balancer could not see

Reading the meter showed that it counted an action as one message of average cost, about 1 µs. A crowd whose cost is in its
action handlers would have looked idle. Requests are now timed until the next poll, which costs no additional poll or clock
read. Messages are still timed only in batches of 64, so a slow handler at a low rate is underestimated until a backlog forms.

Time is measured for a shard and not for a cell. The leader subtracts the lower quartile of all shards, and attributes the
rest to the shard's fullest cell. A hot shop in a crowded zone therefore causes splits that do not help, until its cell has
under 32 objects.

## In the simulator

One random seed in twenty splits and merges zones three times under its fault mix. With that forced on, seeds 0 to 5,999 passed
at `5ccaf43`. The simulator's clients do not check frames for gaps; the test world and the runs below do.

## On a running cluster

The [festival game](second-game.md#a-game-with-a-crowd) on 6 servers of one 32-core machine, which other work kept at a load
average of 500 to 800. Its 4,000 players walk in circles in one zone, get frames of 64 objects, and each tips its nearest
neighbor about once a second. The zone's own server was killed when 38 objects had arrived at the first host. One run:

| Time | State | Busy fraction of the servers with a cell |
|---|---|---|
| 4 s | One cell | 0.62 |
| 6 s | The first split; the kill and its rollback | |
| 11 s | 1,976 and 2,026 objects | 0.39, 0.32 |
| 21 s | Four cells of 919 to 1,059 | 0.13 to 0.22 |
| 30 s | The crowd leaves | |
| 42 s | One cell | 0.04 |

That is a mean tick time of 31 ms before and at most 11 ms after, and 13 ms in the worst later sample. The longest tick gap
that a server reported was 65 ms. Every balance matched the 168,163 durable tips. 500 of the players compared each frame with the one
before: 128,584 frames had no duplicate, and no object vanished from well inside a view. The longest time between two frames of one
generation was 315 ms, when the restarted server took its shards back.

An earlier run had 3,000 players, the [slower frames](views.md#finding-the-nearest) and the system's allocator, and killed
the host instead. It went from 0.74 to six cells at 0.09 to 0.22, with the same checks clean, but had a tick gap of 108 ms in
its first seconds, before the zone was divided. It also merged only one cell every 8 s, so a zone whose cells are all idle now
merges at once.

## The thresholds in use

A split gives rectangular [cells](../../docs/game-api.md#crowded-zones) of a zone to existing shards on other servers, its
*host shards*. It is saved with the world, so it returns with the objects in a rollback, a restart, a restore or a backup.
A shard's *excess* is its busy fraction above the lower quartile of all shards.

| Change | Rule, in five samples a second apart |
|---|---|
| Divide a cell | Its shard's excess is over 20%, it has at least 32 objects with a position, and half of that excess would leave the least busy server 15% less busy than the cell's server is now. The cut goes through the objects' median. |
| Merge a hosted cell into its neighbors | It has under 4 objects, or its host shard's excess and that of the zone's busiest other cell add up to under 10%. If all its cells do, the zone becomes whole at once. An operator's split is not merged. |

For one second after a change no object moves, while the new cells get their mirrors. Each shard then migrates at most
32 objects or about 256 KiB in a tick. The next change can start when all have moved, and two seconds after the last at the
earliest. An object that is [too large to migrate](../../docs/game-api.md#limits) holds up its zone's changes until it shrinks.

## The balancer's rules

A split gives [cells](../../docs/game-api.md#crowded-zones) of a zone to existing shards on other servers. It is saved with the world, so it
survives a rollback, a restart, a restore and a backup.

The balancer divides a cell of at least 32 objects if its shard is 20% busier than most for 5 s, and another server has the time for half of it. It merges
cells whose load has gone, except in an operator's split. Each shard migrates at most 32 objects or about 256 KiB in a tick.
An object that is [too large to migrate](../../docs/game-api.md#limits) holds up its zone's changes until it shrinks.

`manager.balance=false` turns off both rules. If a patch adds a system without `allow_zone_splits`, every zone is merged
within seconds of the start. Until then the game's systems skip the shards that have a cell of a split zone;
run `zone merge` before the patch to avoid that pause.
