# An evicted object returned without its cold rows

**Found by.** An independent model tester, after a model's review of the code.

**How it showed.** Without any fault, chests that were evicted while their shard streamed its cold rows had no rows afterwards. The next full
snapshot or migration saved them so. No audit counts components.

**Cause.** A read discarded a batch once no nonresident object needed it, but its cursor stayed at the last installed object. An object of that
batch that was then evicted was next, and the current batch had no row of it. That looked like an object without cold rows.

**Fix.** `ColdRows` now owns the cursor, and knows the range of objects that its blocks cover. It refuses any other object, so an absent row counts
only inside that range. Each eviction also records the number and the bytes of the object's cold rows. An installation from a store or a retained
copy, and a base that takes evicted rows from the stores, must match both. A refused read goes to the next store, and the cluster blocks if none has the rows.

**Not covered.** After a lazy load the table has never had the rows, so only the range protects them. A count in the archive would be a hot row that
every new or removed component rewrites, and old archives would lack it.

**Tests.** `an_object_that_is_evicted_after_a_read_has_discarded_its_rows_stays_nonresident`, `an_evicted_object_accepts_only_rows_of_the_size_that_it_had`,
and `every_promise_holds_for_seeds_whose_rows_cross_the_limit_in_both_directions`.

**The simulator.** A plan can now draw the size of chunks, and its players grow and shrink a row across the limit (`--memory-oscillation`, and a tenth of
the plans with a limit). The first version found the old bug in 1 of 200 seeds, and ten other choices of sizes and rates in none of 370. The objects were
probably emptied more often, but an idle one's rows reach a checker only through a base. With a full snapshot at the end, 7 of 100 seeds failed.

**Cost.** 8 more bytes for each nonresident object. No format changes.
