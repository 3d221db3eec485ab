# A space system saw a member twice in one tick

**Found by** an independent model tester.

**How it showed.** One move in seven between rooms of one shard gave a runner two visits in one tick. So did moves between shards after a pause of a server.

**Cause.** Only a migration wrote the [arrival row](system-sees-object-twice.md). That row was compared with the shard's tick and removed by it, but a space that makes up for ticks is behind its shard.

**Fix.** A change of space within a shard writes the row too. It is compared with the tick for which the system runs, and lasts until the member's space has passed it.

**Tests.** `a_member_that_changes_spaces_within_a_tick_of_one_shard_has_that_tick_once` and `a_space_that_makes_up_for_ticks_omits_those_that_a_member_has_had_elsewhere`.

**Cost.** One or two short-lived rows for each such move, after which systems can miss the member for the rest of that tick.
