# A deeply nested reply stopped the Python client

**Found by** an independent model tester of the clients.

**How it showed.** An action replied with a linked list of 1,100 levels. Its outcome was unknown, and the client stopped with `closed`.

**Cause.** `json.loads` is recursive, and raised `RecursionError`. A visible component's row took the same path.

**Fix.** After that error, the SDK decodes the text with an explicit stack.

**Test.** `test_python_decodes_a_reply_of_1_100_levels` fails without the fix.

**Cost.** Such a value is decoded in Python code, which is slower. Other values are not affected.
