# An action was reported as failed although its transfer happened

**Found by** an independent model tester of clients' records under faults, and one of the suspects in a model's design
review.

**How it showed.** A withdrawal moved 100 items and failed with `limit_exceeded`, because the player had 48 MiB of
unacknowledged results. A purchase failed in the same way if its reply had a map with tuple keys, or if the reply's type
was quarantined.

**Cause.** The last step of an action converts its reply to JSON. Any error there became the action's result, although
only that step was undone. A continuation that panicked, was quarantined or met an overloaded server had the same
effect, and `overloaded` invites a retry that pays twice.

**Fix.** A call's id now records whether earlier steps had effects, and a reply whether its callee had none. After
effects, a value that cannot be delivered gives a success with `value_error`, and an engine's error in a later step
becomes `incomplete`. At the result budget an error keeps its code.

Treating every callee as committed was simpler, but the reference game's `trade_accept` first asks for the price, and an
`overloaded` after that question would no longer have been safe to repeat.

**Test.** `testing/call_tests.rs`.

**Cost.** One new field and one new error code. Games that match on an engine's code now get `incomplete` after a
commit. The id of a call that follows effects, and of a reply without any, takes up to 10 bytes.

**After the fix.** An independent model tester of this fix found a callee that kept the gold, made a read-only call, and
then failed with a plain code. Its own earlier effects now count as a callee's
(`a_callee_whose_own_later_step_fails_is_incomplete`).
