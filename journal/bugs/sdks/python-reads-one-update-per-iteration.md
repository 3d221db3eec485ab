# The Python SDK read one update in each iteration of the event loop

**Found by** an independent model tester of [views in parts](../views/slow-keyframes.md), which had caused it.

**How it showed.** A game rendered 30 frames a second on the event loop, and got 50 updates a second. After 20 s its outcomes were 8.5 s late.

**Cause.** The reader yielded after each update, however small, so that the whole views of buffered differences would not accumulate.

**Fix.** It yields after 50 ms of decoding.

**Test.** `test_python_reads_many_buffered_notifications_in_one_iteration` fails without the fix.

**Cost.** A backlog can hold the event loop for 50 ms and one more frame.
