# A destroying action that finished after a cold start had an unknown outcome

**Found by** an independent model tester of the clients' fixes.

**How it showed.** `down` saved an action under way, and after `up` it destroyed its actor. The client then got `unauthorized`.

**Cause.** A [tombstone](destroyed-actor-outcome.md) took any result from after the end of the client's history for a lost one.

**Fix.** As for a live object, only the results that the client has acknowledged count.

**Test.** `a_tombstone_answers_for_an_action_that_has_finished_after_a_cold_start`.

**Cost.** None.
