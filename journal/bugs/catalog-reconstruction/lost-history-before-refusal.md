# Three SDKs dropped the notice of a lost history before a refusal

**Found by** the model that fixed [the missing notice for a new actor](../restores-and-admin/restore-of-missing-actor.md), while it looked for the same mistake.

**How it showed.** A gateway answered `history_lost`, and then `unauthorized` to the new session. Games in TypeScript, Python and C# learned only of the refusal.

**Cause.** Those SDKs pass a lost history on with the next `sync`, which never came.

**Fix.** Before a refusal stops the client, it calls back with the last `sync` and `history_lost`.

**Test.** `test_a_client_that_is_refused_after_a_lost_history_reports_that_first`.

**Cost.** None.
