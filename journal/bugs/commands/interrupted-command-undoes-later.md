# An interrupted drain or split undid a later `undrain` or `merge`

**Found by** independent model testers of the managers and of the suspects in a model's design review.

**How it showed.** The later command exited with 0, and the server was drained or the zone split again for good.

**Cause.** The leader evaluates a request for 10 s after its last repeat, and did so in the order of random ids.

**Fix.** Requests are evaluated in order of arrival. An undrain fails a waiting drain of its server, and the reverse, and that failure is recorded in the catalog. Those for one zone
take turns; failing the earlier one broke a scenario in which both are live. A split's order may still be on its way when its request expires, so a merge that finds the zone at the
ordered version first raises that version with an order that changes nothing.

**Tests.** `an_unfinished_drain_does_not_undo_a_later_undrain`, `the_delayed_order_of_an_interrupted_split_does_not_undo_a_later_merge`.

**Cost.** None.
