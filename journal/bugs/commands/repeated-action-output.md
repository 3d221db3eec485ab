# Repeats of one action grew a gateway by 2 GB

**Found by** an independent model tester of credentials, limits and monitoring.

**How it showed.** Eight clients each repeated the frame of an action with a result of 2.4 MB 1,000 times, and read
nothing.

**Cause.** A repeat copied its result into the output at once. Only first results waited for the socket.

**Fix.** Repeats wait under the same limit, in a set, so those of one action share an answer. They still count
toward the 16 MiB at which a connection is closed: without that, the test of a client that stops reading never ended.

**Test.** `repeats_of_a_large_result_wait_until_the_socket_is_flushed`.

**Cost.** None for a client that reads.
