# An object that migrated in every tick never caught up

**Found by** the developer of the fix for [a tick that went back](tick-goes-backward.md).

**How it showed.** A tick handler migrated its object in every run. After one slow migration it still saw each tick in order,
but stayed behind its zone, and so did the object's timers. On three servers, six pauses of 0.6 s left 30 such objects 5.2 s behind the clock.

**Cause.** A shard listed an object's missed ticks once in each of its own ticks. The first of them migrated the object, so the others found it gone.
The target ran the next one only in its next tick, by which time another was missed.

**Fix.** If an object arrives with a tick handler that is behind both shards, the server queues it as a deferred tick handler.
That queue already has a budget, and a cut saves it. The object stays hidden from systems, but no longer from its own handler's missed ticks.
The same pauses then left 0.3 s, in two runs. Other arrivals wait for the tick as before, since a deferred task slows every tick handler of its server.

**Test.** `an_object_that_migrates_in_every_tick_catches_up` for `TestWorld`, and
`a_tick_handler_that_migrates_in_every_run_catches_up_after_a_slow_migration` for a server. Both fail without the fix.

**Cost.** One index lookup for each arrival. A tick handler that is behind can run between two ticks, and `TestWorld` runs it when it delivers the migration.
