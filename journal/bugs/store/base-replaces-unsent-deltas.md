# A base replaced deltas that no store had, and their transfer records were lost

**How it showed.** In the simulator, the deltas of one epoch were held for 5 s during a full snapshot. The log then lacked that epoch on every store.

**Cause.** A snapshot completes once a quorum has any path to it, and a server then forgets its earlier parts. A base is such a path, and has no records.
The base waited for its epoch to complete, but only for 3 s, and not at all for a lost chain: there only the base can complete it.

| Option | Outcome |
|---|---|
| The base carries the records | It needs a second form of the section, with several epochs, and merges and repairs would have to keep it. Not built. |
| The server keeps parts after their completion | Its memory has no bound while a store is down, and a crash loses the records of a durable epoch. Not built. |
| **The base's last block waits until a quorum has acknowledged the deltas, with or without a gap** | A store extracts a delta that it cannot reach, so this holds for a lost chain too. It needs no timeout: the stores that take the base take deltas first. |

The rest of the base no longer waits, and the parts are those that the server keeps anyway.

**Tests.** `a_full_snapshot_does_not_replace_deltas_that_no_store_has`, which holds the deltas for 1, 5 and 20 s.
