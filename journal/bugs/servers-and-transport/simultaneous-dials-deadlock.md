# Two servers that dialed each other at once could deadlock their link

**Found by** an independent model tester of large migrations, once: a rollback with "server-2 cannot exchange messages with server-0" while twelve objects of 15 MiB migrated.

**How it showed.** Three servers on one host had not yet connected to each other, and 18 objects of 50,000 rows then migrated in all directions at once.
In four of six runs the migrations took over 35 s, and the leader banned a server.

**Wrong guess.** That retransmissions filled the link's queue of 32 MiB, which then dropped acknowledgements. But each batch carries an acknowledgement,
and a link whose probes return must acknowledge nothing for 30 s before a ban.

**Cause.** When both ends dial at once, each writes on the connection that it has dialed. A link started to read an accepted connection only between two writes.
If both first writes exceeded the socket buffers, each waited for the other. A Unix socket has no timeout that would end this.

**Fix.** A link starts to read a new connection while its write continues. All lanes, and the links of routers, use that code. Eighteen runs then took 0.8 to 1.3 s, with no ban.
The tester's run left no log that would prove the same cause.

**Test.** `nodes_that_dial_each_other_at_once_exchange_batches_that_exceed_the_socket_buffers` fails without the fix.

**Cost.** A write that has to wait also polls the link's queue of new connections.
