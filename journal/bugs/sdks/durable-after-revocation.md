# The SDKs reported a revoked action as durable after the notice of the restore

**Found by** an independent model tester of the clients' fixes.

**How it showed.** A delayed link delivered `durable` and the `sync` of a restore together. Games in Python, TypeScript and C# got the
notice first, and then five durable payments that nothing took back. A Rust game that read its outcomes late got the same.

**Cause.** Notices and outcomes reach a game by different paths, and the game chooses when it waits for an outcome.

**Fix.** A session keeps its notices, and applies the later ones to a durable outcome when the game gets it. Delaying the notice would
not have covered a late wait. C# also posts a notice after the earlier continuations, or waits for those if it has no synchronization context.

**Test.** `test_no_revoked_action_is_durable_after_the_notice`, and `an_outcome_that_is_read_after_the_notice_of_a_restore_accounts_for_it`.

**Cost.** A second wait for an outcome can differ from the first. A C# continuation that blocks delays a notice, and `Closed`, by 1 s.
