# The test of a replaced client failed now and then

**Found by** a run of the conformance suite on a busy host: the first of two C# clients never got `replaced`.

**Cause.** The test was wrong. The first client follows an affinity hint 500 ms after it connects. If the second one connects during
that move, the move can be the newer connection, and the second is replaced. That happened in 3 of 40 tries, and in none of 40 without hints.

**Fix.** In `test_a_replaced_client_stops_with_unknown_outcomes` the first client knows one gateway, so it does not move.

**Cost.** None.
