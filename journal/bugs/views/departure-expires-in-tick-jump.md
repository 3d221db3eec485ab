# An emigrant left views early when its server's tick jumped

**Found by** a developer, by reading, after frames lacked crossing objects around pauses of an overloaded server. A unit test confirmed this cause, which may not be their only one.

**Cause.** A shard shows an emigrant for 20 ticks of its server. After a pause, a directive advances that tick at once, so the copy could expire before the target's first round.

**Fix.** The shard counts its own regular ticks, without those of a catch-up.

**Test.** `an_emigrant_stays_in_sight_when_the_tick_of_its_server_jumps_after_a_pause` fails without the fix.

**Cost.** On a server that ticks slowly, the copy of an emigrant that no neighbor reports lasts over a second.
