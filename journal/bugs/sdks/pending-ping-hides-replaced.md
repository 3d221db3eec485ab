# A client that was suspended before a `pong` discarded `replaced`

**Found by** an independent model tester of the clients.

**How it showed.** A client was suspended for 1.5 s between its `ping` and the `pong`, and its player logged in elsewhere.
In all four SDKs it closed the socket unread, reconnected, and displaced the newer login.

**Cause.** The silence timeout expired during the suspension, and its timer fired before the socket was read. The wait for the answer to a move had the same race.

**Fix.** The last fifth of each such wait is a separate timer, which starts when the first one fires. A resumed client reads its buffered frames in that time.
The tester's script then displaced none of 12 logins, against 20 of 24.

**Tests.** Without the fix, `test_a_client_that_is_suspended_before_a_pong_reads_replaced` failed in all four SDKs, and `test_a_client_that_is_suspended_during_a_move_reads_replaced` in all but C#.

**Cost.** None: the timeout of a running client is as long as before. A client that is suspended within that last fifth has an almost silent gateway, and still [leaves it](../servers-and-transport/unsent-replaced-is-discarded.md).

**A regression**, found by an independent model tester before the release: with `silence_timeout_s=math.inf`, Python's first timer was `inf - inf`. That NaN broke the order of asyncio's timers,
and the game's own sleeps did not return. The delay is now a product. The test is `test_an_infinite_python_timeout_schedules_no_nan_timer`.
