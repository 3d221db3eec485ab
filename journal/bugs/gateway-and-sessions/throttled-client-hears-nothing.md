# A throttled client took its gateway for silent

**Found by** an independent model tester of the SDKs.

**How it showed.** With `gateway.max_frames_per_s = 60`, a client submitted 600 actions. It left the gateway after 255, and the others were reported as `lost`.

**Cause.** After a burst of 256 frames the gateway read nothing for 4.3 s, so no `ping` was answered. At still lower rates it would have closed the client as silent too.

**Fix.** While a socket waits for the rate limit, the reader acts as if it had sent a `ping` every 500 ms.
My first version timed each pause alone, so a second tester found the same loss at 600 frames a second, where no pause is that long.

**Test.** `a_connection_above_the_rate_limit_gets_pongs_while_its_pings_are_unread`.

**Cost.** None below the limit.
