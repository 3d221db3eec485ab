# The limit on a gateway's results caused reconnects without end

**Found by** an independent model tester of [that limit](results-fill-gateway.md).

**How it showed.** With snapshots every five minutes, 180 idle clients of one gateway that had each read 3 MB of results reconnected over 400 times in every 10 s.

**Cause.** A client can acknowledge only durable results. The gateway queried the others again after each reconnect, and closed the next connection. No object had enough results to ask for a cut.

**Fix.** A gateway that has received 64 MiB of results in one epoch says so in its batches of requests. The server then reports a low budget, as it does for an object, and the leader cuts within 250 ms.
At the limit most results are therefore durable, and a reconnect frees them.

**Rejected.** Closing only connections with durable results, which leaves the memory without a bound while no snapshot completes. Clients above the limit still reconnect during such an outage.

**Test.** `a_gateway_asks_for_a_cut_long_before_results_that_are_not_durable_fill_it`.

**Cost.** One byte in each batch of requests, and a snapshot for each 64 MiB of one gateway's results.
