# The simulator forgot a fault that still explained a rollback

**Found by** the simulator, in seed 92500154 with `--machine-losses`.

**How it showed.** "No fault explains generation 7", although the silent server's machine had been destroyed.

**Cause.** A fault explains rollbacks until a snapshot that was cut after it completes. The check took the last cut from a new leader, which did not yet know of its
predecessor's last one. That earlier snapshot then counted.

**Fix.** The check uses the highest cut of any leader.

**Test.** `only_a_snapshot_that_was_cut_after_a_fault_ends_its_excuse`.

**Cost.** None in the product.

Seeds 92501540 and 92502815 of the same run blocked the managers, and stay unfixed. In both, an earlier fault had demoted one of four voters, another voter was lost during
that change or its reversal, and the others restarted. That is the known issue of three voters. The scenario allows for it only if the most complete log shows three voters
at the loss, and was left as strict.
