# A player that crossed borders stalled until the next periodic snapshot

**Found by** an independent model tester of the game API's fixes.

**How it showed.** With an interval of five minutes, 8,192 of 12,000 actions got a result, and the rest waited.

**Cause.** A server asked for a snapshot by the cost of an object's results, at 1 KiB a row. A migration packs 64 results into one row.

**Fix.** It also asks once a session has 4,096 unacknowledged actions.

**Test.** `unacknowledged_results_ask_for_a_snapshot_although_migrations_pack_them`.

**Cost.** None.
