# Stores that missed 33 rollbacks dropped the records of complete epochs

**Found by** an independent model tester; [the first fix](../store/transfers-of-missed-generations.md) had named the limit.

**How it showed.** The three stores of a group crashed, the world rolled back 35 times, and they returned with intact disks. Their last payments were in no log.

**Cause.** The placement listed the ends of 32 generations, so the stores took their deltas for abandoned ones.

**Fix.** An older end leaves the list only once a quorum of each group reports its records on disk, and no running store reports a gap in that generation.

Waiting for every store to report instead would let one dead machine grow each placement without limit. A gap ends when its records would expire, so it needs no other bound.

**Test.** `the_end_of_a_generation_stays_in_the_placement_until_its_records_are_copied`.

**Cost.** About 17 bytes in each placement for each generation between a store's first and last gap. A store's status has one more field.
