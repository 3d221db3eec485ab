# An object that migrates in every tick never catches up (open)

**Found by** the developer of the fix for [a tick that went back](bug-tick-goes-backward.md).

**How it shows.** A tick handler migrates its object in every run, and one migration takes ten ticks. The handler still sees each tick in order,
but stays behind its zone from then on, and so do the object's timers. Over 200 ticks behind, it skips them all. Only a unit test has shown it.

**Cause.** A shard lists an object's missed ticks once in each of its own ticks. The first of them migrates the object, so the others find it gone.
The target runs the next one only in its next tick, by which time another is missed.

**Why it is open.** No fix was tried. Running missed ticks on arrival would run tick handlers outside the tick's budget and its saved progress.
Delaying the migration until the backlog ends would run handlers in a zone that the object has asked to leave.

**Test.** `known_issue_an_object_that_migrates_in_every_tick_catches_up`.
