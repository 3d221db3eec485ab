# The C library blocked on DNS, and aborted in an exit handler

**Found by** two independent model testers.

**How it showed.** With a silent name server, `worldcut_destroy_client` froze the game for the resolver's timeout. A failing call from an `atexit` handler aborted the process.

**Cause.** Dropping a Tokio runtime waits for its thread in `getaddrinfo`. A failed `worldcut_connect` did the same, beyond its timeout.
`exit` destroys thread-local variables before it runs the handlers. The last error was one, and so is Tokio's context, which `worldcut_poll_event` and `worldcut_connect` use.

**Fix.** The drop waits at most 100 ms. It still waits, so that no thread runs the library's code after an ordinary destruction. The last error is in fixed buffers without a destructor.
A call that needs Tokio's context runs on a new thread once that context is destroyed.

**Test.** The first three of `test_c_library.py`.

**Cost.** An error's message is cut at 1,023 bytes. A lookup's thread can outlive its client.
