# A continuation whose first run was overloaded stranded its escrow

**Found by** a model; it was a known issue without a recorded reporter, beside [the panicking continuation](panicking-continuation.md).

**How it showed.** A continuation passed on an `overloaded` of its own with `?`. It never ran again, and only it had the key of the escrow.

**Cause.** A retry treated a temporary error as no decision of the game. The first run took every `Err` for one.

**Fix.** Both use one rule. An error with the reply's code is still final if it contains the reply's message, where it had to be equal before. Otherwise a game that adds
context to a callee's `overloaded` would be retried for ever, and 32 such retries would block that exchange on the object.

**Tests.** `a_first_run_that_is_overloaded_runs_again`, `a_continuation_that_quotes_its_temporary_reply_does_not_run_again`.

**Cost.** A continuation that replaces a callee's `overloaded` by one with its own text is retried until a patch.

## The engine refused the continuation with the callee's text

**Found by** an independent model tester of the clients.

**How it showed.** A zone's outbox was full. A shop's `publish_event` failed, and so did that of the refund in its buyer's continuation. The continuation never ran again, and 10 gold stayed in escrow.

**Cause.** Only the text told whether an error repeated the reply. The engine's texts are fixed, and both handlers usually meet the same overload.

**Fix.** Each call of the game API that fails with `overloaded` or `quarantined` sets a flag. After one, no temporary error of that run is final.

**Test.** `a_continuation_runs_again_if_the_engine_refuses_its_own_call_as_it_did_the_callee`.

**Cost.** One store for each continuation. One that ignores a refusal, and then passes its reply's `overloaded` on, runs again until nothing is refused.
