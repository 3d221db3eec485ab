# An infinite timeout expired at once in TypeScript and C#

**Found by** an independent model tester of the clients, from the code.

**How it showed.** With `Infinity` or `Timeout.InfiniteTimeSpan` as its timeout, the first connect failed with `unreachable` before any handshake could end.

**Cause.** `setTimeout` takes a delay above 2^31 ms for 1 ms. C#'s infinite value is -1 ms, which the client split into two delays that each rounded to 0. The silence timeout reached the same timers.

**Fix.** Both SDKs limit both options to 18 hours, which stays in a timer's range after the silence timeout has doubled five times.

**Test.** `test_infinite_timeouts_do_not_expire`.

**Cost.** An infinite first connect still ends after 18 hours.
