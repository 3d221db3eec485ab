# An old client's move to another gateway displaced a newer login

**Found by** a run of the conformance suite on a busy host: the first of two C# clients never got `replaced`. The test was first
limited to one gateway. An independent model tester found that this hid a fault of the product.

**Cause.** The first client follows an affinity hint 500 ms after it connects. If the second one connected during
that move, the move could be the newer connection, and the second was replaced. That happened in 3 of 40 tries, and in none of 40 without hints.

**Fix.** Against another session, a move has the order of the connection that it continues, whichever of the two attaches first.

**Test.** `a_move_to_another_gateway_displaces_no_later_login`. `test_a_replaced_client_stops_with_unknown_outcomes` has all its gateways again.

**Cost.** One small row for an actor whose open connection is a move.
