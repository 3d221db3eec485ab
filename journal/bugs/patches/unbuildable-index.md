# An index that could not be built passed the patch check

**Found by** an independent model tester.

**How it showed.** One title of 240 bytes stopped the build of a new index in every attempt, and `get_index` answered `overloaded` for good.

**Cause.** The check looked only at indexes that were already built, and skipped rows whose key failed. A read did not know that the build had failed.

**Fix.** The check computes the key of every row, and names the first that is too long or panics. A read of a large object returns the error of the last step of the build.

**Tests.** `an_index_that_cannot_be_built_fails_the_patch_check_and_its_reads_with_the_cause`.

**Cost.** One `get_key` for each row of a new index in the check. A world that already has such a row is refused until the row or `get_key` changes.
