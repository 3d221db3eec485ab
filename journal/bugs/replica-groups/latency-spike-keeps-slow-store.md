# A slow store was never replaced if some of its writes exceeded the failure timeout

**Found by** an independent model tester of [the replacement of slow stores](lagging-store-never-replaced.md).

**How it showed.** Each sync of one store took 300 ms more, and 1,300 ms more for 4 s in every 20. After 122 s `status` still said that a replica was missing.

**Cause.** A write over `T` is a disk error, which restarted the 15 `T` for a slow disk. The next write under `T` restarted the 5 `T` for a failing one.

**Fix.** A disk error no longer restarts the 15 `T`.

**Test.** `a_lagging_store_is_replaced_although_some_of_its_writes_exceed_the_timeout`.

**Cost.** After 15 `T` of writes that all exceed `T`, balancing gives a store no replica for ten minutes, as it already did after slow ones.
