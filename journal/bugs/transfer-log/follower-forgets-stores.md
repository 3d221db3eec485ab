# `transfers follow` forgot the stores' addresses after a pause of its consumer

**Found by** an independent model tester, in the fix of [the stall after `machine readdress`](follower-stalls-after-readdress.md).

**How it showed.** A follower ran in a second operator directory while machines were replaced from the first. After its pipe was not read for 12 s, it warned that no store answers, and printed nothing more.

**Cause.** The wait for the consumer counted as silence of the stores. The new connection had only the directory's outdated topology, and stores omit a placement whose version the follower has. A real outage of 10 s did the same.

**Fix.** The time of writing does not count. A new connection keeps the nodes that the directory lacks. The follower polls the stores of both, and asks for the whole placement, whose addresses then replace the directory's.

**Tests.** `a_follower_keeps_the_stores_that_its_directory_lacks_through_an_outage`, `a_paused_consumer_does_not_count_as_an_outage`.

**Cost.** One more placement is sent after each outage.
