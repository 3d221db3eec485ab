# A keyframe in parts never arrived on a link with periodic stalls

**Found by** an independent model tester of the fix for [slow parts](slow-fragments.md).

**How it showed.** A link of 100 kB/s stalled for 2.5 s after each 3 s. No SDK got a view of 400 kB in 60 s, and each connected 12 times.

**Cause.** The parts before the stall were fast, so one of their `pong`s reset the doubled timeout. Each reconnect restarted the keyframe.

**Fix.** Each frame postpones the reset while a keyframe is incomplete. The fast parts of a difference still do not.

**Test.** `test_the_timeout_stays_doubled_until_a_keyframe_is_complete` fails without the fix, for all four SDKs.

**Cost.** A doubled timeout lasts until the keyframe has arrived.
