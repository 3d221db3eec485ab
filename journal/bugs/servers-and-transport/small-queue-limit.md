# Actions behind a small queue limit took minutes

**Found by** the simulator, with seed 2201847 and machine losses.

**How it showed.** With `server.max_queue_bytes=1000`, admitted actions finished at about 15 a second.

**Cause.** The queue of gateways' requests had the same limit. It took three requests, dropped the rest, and stood empty until the gateway's timeout.

**Fix.** That queue takes at least 8 MiB, which is more than one connection can have in flight.

**Tests.** `actions_behind_a_small_queue_limit_wait_for_no_retransmission`; 973 of 1,000 actions had no result after a second without the fix.

**Cost.** Up to 16 MiB of requests on a server with a smaller limit. The simulator's small limit no longer drops requests; its network and a unit test do.
