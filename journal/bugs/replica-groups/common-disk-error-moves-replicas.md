# A disk error on every store moved all replicas to the first three that recovered

**Found by** a model developer, in a test for the fix of stores whose reads all fail.

**How it showed.** Six stores reported an error for 30 s, and recovered 200 ms apart. All six groups ended up on the first three, and some had no
store with their data left as a member. This ran with simulated stores only.

**Cause.** Every store had been failing for over 5 `T`, so the first one that recovered replaced another at once.

**Fix.** A store that has reported an error within `T` replaces no store that is up, and is a late choice for any group.

**Test.** `no_store_is_replaced_after_a_disk_error_that_all_stores_had`.

**Cost.** If the only candidate has just recovered, a failing disk is replaced up to `T` later.
