# The idle client of a destroyed actor was told after up to 25 s

**Found by** an earlier model developer or tester, who left only a line in the known issues.

**How it showed.** The client of a destroyed actor got `unauthorized` that late if it sent nothing.

**Cause.** A server refused only requests, and a gateway sends one for an idle connection after 12 s without an event. If the answer was `Moved`, as from a shard that is
not the actor's home, the gateway had no action to repeat, and waited another 12 s.

**Fix.** The destruction sends the event `Destroyed`. After it, and after the 12 s, the gateway repeats `Attach` until a server accepts or refuses it. The refusal takes the
same path as before, so it still follows the snapshot and the connection's `durable` frames. On real processes, two idle clients were told within 0.1 s, one with its actor away from home.

**Tests.** `the_gateway_of_an_idle_actor_learns_of_its_destruction`, `an_idle_connection_asks_for_its_destroyed_actor_until_that_is_refused`.

**Cost.** A new event, and up to 20 requests a second for that connection until the snapshot completes. If the event is lost, the client is told after 12 s.
