# The first write of a value could stall its server until a rollback

**Found by** an independent model tester of the game API. It was a regression of [the samples](layout-gaps.md).

**How it showed.** A tuple began with a name whose conversion panics for an unknown text, and 60 fields followed. With `RUST_BACKTRACE=1`, three valid writes
caused up to three rollbacks and 63 MB of logs.

**Cause.** The tracer searched for a valid name again for each later field, and repeated the whole trace for each sample to learn whether that was needed.
Every expected panic printed a backtrace on the tick thread.

**Fix.** One trace remembers the sample of each element, and reports those that it used. A server's panic hook ignores the tracer's panics.

**Test.** `the_samples_that_a_first_write_tries_do_not_grow_with_the_fields_after_the_element`. Before the fix it counted 729 panics for 2 fields, and 7,179 for 32.

**Cost.** None.
