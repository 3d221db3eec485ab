# Edits of a view took quadratic time

**Found by** independent model testers of the game API and of the customer's workload.

**How it showed.** Removing 80,000 visible rows made the watchdog end the server. A gateway stalled for 5 s on the same frame.

**Cause.** Each insertion and removal shifted an array: in the server, the gateway and all four SDKs. The Rust view did the same for objects.

**Fix.** The rows are in a deque or two stacks whose ends follow the edits. The Rust view adds and removes objects once for each frame.

**Tests.** `edits_of_many_rows_take_linear_time`, which had not ended after 60 s without the fix, and a conformance test of the same name.

**Cost.** The server moves each row of a refreshed object once. Speed was not measured.
