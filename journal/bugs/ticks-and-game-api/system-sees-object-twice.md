# A system saw a migrating player twice in one tick

**Found by** an independent model tester of the game API.

**How it showed.** A player stepped back and forth over a border, and the manual's miner paid it 418 gold in 221 ticks.

**Cause.** Servers run a tick at different moments, and nothing recorded that an object had had it.

**Fix.** A migration carries a row with its source's tick. Until the target has passed that tick, its tick handlers and
systems skip the object. Holding the migration back instead would have added up to two ticks to each crossing, for
actions too.

An object that migrated to a shard which was ahead missed the ticks in between, and so did one that left before the current tick
had reached it. A ticking object now also carries the last tick of its handler, and the target runs the later ones as separate tasks.

**Still open:** systems do not see the object in those ticks. A migration can be in transit for any number of ticks, so either the
target waits for objects that it does not know of, which makes every server wait for the slowest, or a system runs again for a past tick.
A system is one function for the whole zone, and that would repeat its other effects.
A prototype ran the systems again for each missed tick, with every other object hidden. It passed the test below. But a system that first
reads its zone's object, as the sample game's does, then saw nothing, and with that object visible its handler ran three times in one tick. That is worse.

No fix keeps the other promises. A handler can migrate its object to any zone, and the message can be delayed for any time below the failure timeout. Let the source start a migration after tick `t`. A system of tick `t + 1` must see the object in one of three ways:

| Where | What that breaks |
|---|---|
| In the target, in its regular run | The target cannot know that no migration is on its way, so each tick waits for every server. One pause of 100 ms then breaks the limit on tick gaps everywhere. |
| In the target, later | Its system has already run for that tick, and may run only once. |
| In the source, which keeps the object until an agreed tick | The handover at that tick is a message again, with the same choice. The object also stays in a zone that its handler has left. |

**Test.** `no_tick_sees_a_migrating_object_twice`.
`a_tick_handler_sees_each_tick_once_however_its_object_migrates` has the missed ticks.
`known_issue_systems_see_an_object_that_migrates_to_an_earlier_shard_in_each_tick` shows the open case.

**Cost.** One short-lived row for each migration, and two if the object is ticking, in block format 3.

**After the fix.** An independent model tester of this fix found that a deferred tick handler could run early in the
next tick, and then again in it. The tick now skips a handler that has seen it
(`a_deferred_tick_handler_sees_no_tick_twice`).
