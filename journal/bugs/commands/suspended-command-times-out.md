# A suspended command failed with "no manager is reachable"

**Found by** two tests on an overloaded host. One stops `backup push` with SIGSTOP, and the other blocks the thread of `down`.

**Cause.** A request's timeout also ran while its process did not. After a pause that was longer than the timeout, the request failed without reading its reply or being repeated.

**Fix.** The time by which a round of repeats overruns its end does not count. `a_request_outlasts_a_suspension_that_is_longer_than_its_timeout` tests that.
