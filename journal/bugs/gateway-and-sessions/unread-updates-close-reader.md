# Unread updates made a gateway close a client that reads

**Found by** an independent model tester of the clients, as a lead.

**How it showed.** In a test, 1,024 sockets left 256 KiB of updates unread each. They stayed open, and the next socket with a large frame was closed.

**Cause.** [A full gateway](stalled-readers-fill-gateway.md) counted only the bytes after a socket's last update.

**Fix.** It exempts only updates that take over 512 KiB, whose total has its own limit.

**Test.** `a_gateway_full_of_unread_updates_closes_no_socket_that_reads`.

**Cost.** None.
