# A kicked client that lagged missed its error

**Found by** a model's review of the code.

**How it showed.** A client with a full receive buffer read on 3 s after its kick. Its connection was reset before `unauthorized`, and an SDK reconnects after that.

**Cause.** Only `replaced` [kept the socket open](../servers-and-transport/unsent-replaced-is-discarded.md) beyond 2 s.

**Fix.** So does `unauthorized`, once the client has presented a valid token. Others must not be able to use up the sockets that may linger.

**Test.** `a_kicked_client_reads_its_error_behind_output_that_was_unread_for_seconds`.

**Cost.** Both errors share the 256 sockets. A client whose connection fails before it reads the error still reconnects; only a ban prevents that.
