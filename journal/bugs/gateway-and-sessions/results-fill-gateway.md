# Unacknowledged results could fill a gateway's memory

**Found by** a model that read the gateway for [stalled readers](stalled-readers-fill-gateway.md).

**How it showed.** A gateway kept every result until its client acknowledged it, which only the next action does. Each of 16,384 connections could leave 32 MiB.
With 50 clients that left 20 MB each, a gateway took 979 MiB, and 552 MiB after the fix.

**Cause.** Only actions and unread output had a limit for the whole gateway.

**Fix.** Above 512 MiB it closes the connections that have acknowledged nothing for longest. The servers keep the results, so no outcome changes.
Closing the largest instead would let many small stalled sessions lock out one with a large result.

**Test.** `a_gateway_full_of_results_closes_the_connection_that_has_left_them_for_longest`.

**Cost.** At the limit, each closing scans the connections, and costs its client a reconnect.
