# Large replies could keep deferred messages waiting without bound

**Found by** reading the scheduler after a tester's lead. It was not shown on real processes.

**How it showed.** In a unit test, a deferred message never ran while over 4 MiB were unacknowledged and other handlers kept making large replies.

**Cause.** The wait ended 10 ticks after the *last* large reply, and messages that were not deferred could renew it.

**Fix.** The wait counts from the first large reply since a deferred message last ran.

**Test.** `later_large_replies_do_not_extend_the_wait_of_a_deferred_message`.

**Cost.** Up to one more large reply in 10 ticks while the window is full.
