# Eviction walked the whole journal at each step

**Found by.** An independent model tester.

**How it showed.** With `server.max_resident_bytes` and a five-minute interval, ticks stopped for 180 ms.

**Cause.** Each eviction step and each cut read every entry of the epoch's journal, to find the objects with unsaved cold rows.

**Fix.** The journal has a cursor, and each poll of a server with a limit takes only the new entries. A cursor for the steps alone would have left the whole walk to the cut
of a server that is below its limit.

**Test.** `each_journal_entry_is_visited_once_for_its_cold_change`.

**Measured.** At a load average near 25 the longest gap was 53 / 53 / 51 ms. Near 90 it had been 286 and 181 ms, and 180 ms without a limit.

**Cost.** A comparison for each shard in each poll.
