# Stalled readers made a gateway close a client that reads

**Found by** an independent model tester of the clients, as a lead.

**How it showed.** In a test, about 256 sockets left 1 MiB each unread. They stayed open, and the next socket with a large frame was closed.

**Cause.** The gateway's limit on unread output applied only to the socket that got the next frame.

**Fix.** The gateway closes the sockets whose backlogs are oldest.

**Test.** `a_full_gateway_closes_the_stalled_sockets_and_not_one_that_reads`.

**Cost.** At the limit, a delivery that adds unread bytes scans the sockets. A closed socket keeps its bytes for up to 2 s.
