# A moving shard skipped ticks

**Found by** an independent model tester of the game API.

**How it showed.** During drains, a system ran fewer times than the tick advanced. One that acts on every hundredth tick
lost whole periods.

**Cause.** The tick was a counter of the server. A shard took it over on arrival, and a paused server took over the
leader's.

**Fix.** Each shard has its own tick, in its summary, and runs every number up to the server's. Missed ticks follow the
regular ones while the server's tick has taken under 30 ms. An overloaded server still skips them, since it would
otherwise fall behind without bound. Such ticks send no views, because mirrors expire by rounds. A cut that falls inside
a shard's tick still ends that tick early for a shard that moves.

**Test.** `a_shard_makes_up_for_the_ticks_of_a_move_or_a_pause`.

**Cost.** After a move or a pause, a few ticks can take up to 30 ms longer.

**After the fix.** An independent model tester of this fix found that the missed ticks shared one budget of 20 ms,
beyond which their tick handlers were merged. Each now has its own, so such a tick can take up to 50 ms
(`missed_ticks_run_their_tick_handlers`).

That tester's case still failed 2 of 3 runs on a busy host. A pause or a preemption inside a handler looks like a slow handler, so its
type was deferred, and the missed ticks left the deferred runs no time in between: one preemption cost a handler 21 of its first 24 ticks. A
handler that is deferred during missed ticks now runs once for each. The time of missed ticks also counted as a first long tick, so a
single further one dropped the rest (`one_preemption_costs_no_handler_a_missed_tick`). A handler that is really slow can now lag by up to 200 ticks after a pause.
