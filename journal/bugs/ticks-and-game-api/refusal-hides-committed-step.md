# A refused call hid the effects of the step that had made it

**Found by** an independent model tester.

**How it showed.** Three actions failed with `overloaded`, which says that nothing has happened, and each had minted 100 gold. In one case the action minted and then called. In the other a callee called and then minted.

**Cause.** A step's own effects made an error `incomplete` only for a calling object, and not for a client. And they were noted in the call's id when the call was made, so later ones were missed.

**Fix.** A client is treated as a caller. At the end of a handler, effects that have followed its call change the key of the call's row, and the reply looks for both keys. The row of a rate limit is written after that, since it is no reason not to repeat an action.

**Tests.** `a_refused_call_is_incomplete_exactly_if_its_handler_has_other_effects`.

**Cost.** A counter for each staged write. Such actions now fail with `incomplete`, which clients do not repeat. An action with a rate limit and no effect can now fail where a large reply has no capacity.

## The same through `reply_error`

**Found by** an independent model tester of the clients.

**How it showed.** An action destroyed a fee, and called a quarantined handler. Its continuation changed nothing, and passed the error to `reply_error`. The client got `quarantined`, and with `Err` it got `incomplete`.

**Cause.** After an earlier step of the same object, `reply_error` kept the code, since its step may be a refund. That also held for a step without effects, which cannot be one.

**Fix.** Such a step's error is qualified as a returned one is.

**Test.** `an_error_reply_without_a_refund_never_says_that_the_first_step_had_no_effect`.

**Cost.** None. The engine still takes any effect of the continuation for a complete refund.
