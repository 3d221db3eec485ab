# Another session's results blocked an actor for ever

**Found by** an independent model tester of the SDKs and gateways.

**How it showed.** A second device left 34 MB of results unacknowledged. The first device then got `overloaded` for
every action, and reconnected without end.

**Cause.** Only a new session evicted large results. The same check also ignored the acknowledgement that came with the
action.

**Fix.** An action that finds the budget used up applies its acknowledgement, or else evicts the other sessions, and is
then repeated by its gateway.

**Test.** `the_results_of_a_later_session_do_not_block_an_earlier_one`.

**Cost.** An older session can now evict a newer one that is not connected.
