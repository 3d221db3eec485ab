# A client that follows an affinity hint can escape a kick (open)

**Found by** an independent model tester of the clients, from the code. It has not been run.

**How it would show.** A lagging client reads a hint that precedes the `unauthorized` of its kick. It stops reading the old connection once the new handshake has succeeded, and plays on at the other gateway.

**Cause.** Each gateway applies a kick once, to the connections that it has then, and cannot tell a later `hello` that continues a kicked connection from a new login.

**Not attempted.** A fix needs the version of the ban list in each `resume`. A kicked player may log in again anyway, and a ban refuses every `hello`.

**Test.** None.
