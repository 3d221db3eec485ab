# The simulator required a cut that a second recovery had abandoned

**Found by** a model developer, in seed 7400646 with `--faults drain,slow-jobs,crash,pause,snapshot --cuts-on-demand --routers`.

**How it showed.** `LastCopy` failed, since store-1 removed a file of snapshot 43.

**Cause.** The check was wrong. The cluster had two stores, and epoch 43 had reached only store-1. A first `manager recover` adopted it while store-0 was off. That generation never ran, because a
second store must record it, so no action of the epoch became durable. The managers were lost again, and a second recovery without store-1 continued epoch 42. The checker still took the highest
epoch that any recovery had adopted for the newest snapshot.

**Fix.** It takes the highest that the current lineage contains. A recovery that abandons a complete snapshot still fails `Catalog`, and one that loses a durable action fails `DurableResult`.

**Test.** `a_second_recovery_may_abandon_a_cut_that_only_the_first_has_adopted`.
