# A store could serve a sibling history's snapshot of the same number

**Found by** a model that analyzed the design of histories.

**How it showed.** It never did on real processes. A test whose two histories draw the same first epoch gets the other's rows, and an
acknowledgement of a delta on top of them.

**Cause.** Until a placement showed the fork, a store compared only generations and epochs.

**Fix.** Writes and fetches name their history, which the store compares with its saved lineage. The case after `manager recover --history`
has [its own entry](overlapping-branches.md).

**Test.** `a_store_serves_no_snapshot_of_a_sibling_history`, `a_store_acknowledges_no_write_of_a_sibling_history`.

**Cost.** Up to 10 bytes in each write and fetch request. A store without `pins` serves nothing before its first placement.
