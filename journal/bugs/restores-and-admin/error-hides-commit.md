# A passed-on error hid that its sender had committed

**Found by** an independent model tester of the game API's fixes.

**How it showed.** A market kept a fee and passed on its seller's error. The buyer's next call was refused, and the client got a plain
`quarantined`, which says that nothing happened.

**Cause.** An error reply counted as committed only if its code was `incomplete`, and a game's own code is passed on unchanged.

**Fix.** An error reply's id has a bit for earlier commits. It is the one that marks a read-only reply, which no error had.

**Test.** `an_engine_error_is_incomplete_after_a_broker_has_kept_a_fee_and_passed_on_an_error`.

**Cost.** None.
