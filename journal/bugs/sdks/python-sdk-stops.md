# The Python SDK stopped after `overloaded`, and on Cyrillic text

**Found by** an independent model tester of the SDKs and gateways.

**How it showed.** A large batch that got `overloaded` ended the client with an `AttributeError`. An action of 24 KB
became a frame of 72 KB, and got `malformed`.

**Cause.** asyncio cannot abort a transport that it has released. `json.dumps` escapes all but ASCII by default.

**Fix.** The SDK aborts only a connection that is not lost yet, and writes compact UTF-8.

**Test.** `test_python_aborts_a_socket_that_closed_after_a_flush`.
`test_a_close_during_a_large_write_is_not_final`, which does not hit that race, and `test_text_keeps_its_size`, for all four SDKs.

**Cost.** None.
