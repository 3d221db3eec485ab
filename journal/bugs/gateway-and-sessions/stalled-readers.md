# Clients that stopped reading kept the others from acting

**Found by** an independent model tester of the clients and the game API.

**How it showed.** 66 connections each left results unread and sent 4 MiB of actions. Every other player of the gateway
then got `overloaded`.

**Cause.** The gateway's limit on actions closed the connection that sent next, and never those that held the bytes.

**Fix.** It closes the connection that holds the most.

**Test.** `a_full_gateway_closes_the_connection_with_the_most_actions`.

**Cost.** At the limit, each closure scans the connections.
