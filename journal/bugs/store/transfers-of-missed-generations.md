# A store that missed two rollbacks dropped the records of complete epochs

**Found by** reading the extraction, and then reproduced in the simulator.

**How it showed.** All stores of a group stopped 100 ms after their last directive. The servers wrote new bases elsewhere, and rolled back twice. The stores returned
with their disks, and the log lacked epochs 43 to 49 for good.

**Cause.** A store learns where a generation ended from the next one's base, or from a delta of that one. These stores saw neither, and took their deltas for abandoned ones.

**Fix.** The placement lists the last complete snapshot of the latest 32 generations that had one.

**Tests.** `stores_that_have_missed_two_rollbacks_extract_their_last_complete_epochs`.

**Limit.** The gap remains if every store with those deltas is down for more than 32 such generations.

**Later,** [that limit was removed](../transfer-log/generation-ends-trimmed-by-count.md).
