# An outdated store's pin skipped the check before an upgrade

**Found by** an independent model tester of backups and upgrades.

**How it showed.** A store was down while snapshot ID was deleted. With a new engine and an incompatible game, `up --restore ID` converted the files and then failed. Neither binary could start the world.

**Cause.** The [check](refused-upgrade-converts-files.md) took the pin of any local store as proof that the snapshot is retained.

**Fix.** Only the stores with the newest complete snapshot count.

**Test.** `the_pin_of_an_outdated_store_skips_no_check`.

**Cost.** If none of those has a readable `pins` file, `up` refuses, and the previous binary has to do the restore.
