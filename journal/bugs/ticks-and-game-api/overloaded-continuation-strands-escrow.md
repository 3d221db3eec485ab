# A continuation whose first run was overloaded stranded its escrow

**Found by** a model; it was a known issue without a recorded reporter, beside [the panicking continuation](panicking-continuation.md).

**How it showed.** A continuation passed on an `overloaded` of its own with `?`. It never ran again, and only it had the key of the escrow.

**Cause.** A retry treated a temporary error as no decision of the game. The first run took every `Err` for one.

**Fix.** Both use one rule. An error with the reply's code is still final if it contains the reply's message, where it had to be equal before. Otherwise a game that adds
context to a callee's `overloaded` would be retried for ever, and 32 such retries would block that exchange on the object.

**Tests.** `a_first_run_that_is_overloaded_runs_again`, `a_continuation_that_quotes_its_temporary_reply_does_not_run_again`.

**Cost.** A continuation that replaces a callee's `overloaded` by one with its own text is retried until a patch.
