# In an idle world, an outdated store's pin still skipped the check before an upgrade

**Found by** an independent model tester of the latest fixes.

**How it showed.** A store of an idle world missed the deletion of snapshot ID, and then every node was killed. With an incompatible game, `up --restore ID` converted the files and failed.

**Cause.** The [first fix](outdated-pin-skips-upgrade-check.md) recognized an outdated store by its complete epoch, which a deletion does not advance.

**Fix.** The store whose pins come from the newest placement must pin the snapshot too.

**Test.** `an_outdated_pin_in_an_idle_world_skips_no_check`. It takes over a minute, because a leader releases no pin earlier.

**Cost.** None.
