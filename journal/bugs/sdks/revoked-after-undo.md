# The SDKs called an action revoked after its restore was undone

**Found by** an independent model tester of the clients, as a lead.

**How it showed.** A game first waited for an outcome after two notices: a restore, and the restore that undid it. All four SDKs said `revoked`, although the action was in the world again.

**Cause.** The first notice that took the action back decided. A notice does not say whether it undoes an earlier one.

**Fix.** Only the newest notice can make an outcome `revoked`. After a further one it is `unknown`.

**Test.** `test_a_revoked_action_is_unknown_after_a_restore_that_may_undo_the_first`.

**Cost.** Such an outcome is also `unknown` if the second restore undid nothing.
