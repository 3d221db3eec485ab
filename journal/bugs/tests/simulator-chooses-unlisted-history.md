# The simulated operator chose a history that was not offered

**Found by** the simulator: seed 315001024 at 73009058, with `--disasters lost-quorum`.

**How it showed.** `Liveness` failed, because `manager recover --history` refused the current history.

**Cause.** The simulator was wrong. With two stores, one recovery adopted a restore's first epoch from the first store, and the next saw only the second. Neither saved anything.
When both stores ran, the leader offered only the first history, which contains the second's base. The disaster always chose the current one.

**Fix.** If the current history has saved nothing and only another is offered, the operator chooses that. It must descend from the current base.

**Test.** `two_recoveries_from_one_store_each_continue_from_the_epoch_that_the_first_adopted`.

**Cost.** None. The cluster still waits for an operator although there is one choice.

Seed 331166067 at d1b48439, with `--disasters lost-quorum,stale-cold-start`, made the same mistake after a stale cold start that had saved nothing.
That case now chooses the first history, which must keep its recorded snapshot. Only the seed shows it; it has no scenario of its own.
