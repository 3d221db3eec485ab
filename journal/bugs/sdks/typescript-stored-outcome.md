# A stored `outcome` stayed durable after the notice in TypeScript

**Found by** an independent model tester of the clients.

**How it showed.** A game destructured its handle, and awaited `outcome` after a restore had revoked the action. It got `durable`.

**Cause.** The getter applied the notices, and a promise keeps its value.

**Fix.** `outcome` is a subclass of `Promise` that applies them in `then`, which every `await` calls. A C# `Task` has no such hook, so there each read of `Outcome` is a wait.

**Test.** `test_a_revoked_action_is_unknown_after_a_restore_that_may_undo_the_first`, whose TypeScript driver now destructures the handle.

**Cost.** None.
