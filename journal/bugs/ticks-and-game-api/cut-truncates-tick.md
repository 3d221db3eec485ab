# A rollback lost the rest of the tick that its snapshot had interrupted

**Found by** an independent model tester of the game API.

**How it showed.** With 300 ticking objects and twelve restores, tick handlers and systems saw a tick out of sequence 574 times.

**Cause.** A cut can fall between any two handlers. The snapshot had the tick's number but not its remaining tasks, so a shard resumed with the next tick.
A move of a shard did the same.

**Fix.** A cut writes the remaining and the deferred tasks into a row of the zone's object, and whoever loads the snapshot finishes them first.
Delaying the cut is no option, since a message of a later epoch forces it. The same run now has no tick out of sequence.

Another tester found that an object which migrated in the first tick after a load lost that tick, because the record of whom the tick has
reached was not saved. A load now derives it from that row.

**Tests.** `server/ticks/resume_tests.rs`.

**Cost.** A cut during a tick encodes the ids of the objects that the tick has yet to reach in one shard, and those of deferred handlers.
