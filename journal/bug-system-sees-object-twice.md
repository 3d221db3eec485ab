# A system saw a migrating player twice in one tick

**Found by** an independent model tester of the game API.

**How it showed.** A player stepped back and forth over a border, and the manual's miner paid it 418 gold in 221 ticks.

**Cause.** Servers run a tick at different moments, and nothing recorded that an object had had it.

**Fix.** A migration carries a row with its source's tick. Until the target has passed that tick, its tick handlers and
systems skip the object. Holding the migration back instead would have added up to two ticks to each crossing, for
actions too.

**Still open:** an object that migrates to a shard which is ahead misses the ticks in between. Running a system again
for one object would repeat its other effects, and holding the faster shard back would make every server wait for the
slowest.

**Test.** `no_tick_sees_a_migrating_object_twice`.
`known_issue_an_object_that_migrates_to_an_earlier_shard_misses_no_tick` shows the open case.

**Cost.** One short-lived row for each migration, in block format 3.

**After the fix.** An independent model tester of this fix found that a deferred tick handler could run early in the
next tick, and then again in it. The tick now skips a handler that has seen it
(`a_deferred_tick_handler_sees_no_tick_twice`).
