# The SDKs passed on a revoked result after the notice of the restore

**Found by** an independent model tester of the clients.

**How it showed.** A Python or TypeScript service was paused while the result of `read_events` and a restore arrived. It got the notice first, and then events that the world lacked.
A Rust service that waited for the result after the notice got them too.

**Cause.** [Later notices were applied](durable-after-revocation.md) only to outcomes.

**Fix.** In all four SDKs, a wait that ends after a notice returns no result, unless the action is still durable or unfinished.

**Test.** `test_a_wait_after_a_notice_returns_no_revoked_result` fails without the fix, for all four SDKs.

**Cost.** A second wait for a result can differ from the first. A stored C# `Task` still keeps its value.
