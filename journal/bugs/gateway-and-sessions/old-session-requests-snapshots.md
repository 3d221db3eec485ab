# An abandoned session made each later action ask for a snapshot

**Found by** an independent model tester of the game API, as a lead.

**How it showed.** After a session had left over 4 MiB of results, the first action of the next one asked for a snapshot.

**Cause.** The request depended on the results of all sessions, but no client acknowledges those of an abandoned one.

**Fix.** Only the acting session's results count. The others are evicted at the limit, as before.

**Test.** `only_the_results_of_the_acting_session_ask_for_a_snapshot`.

**Cost.** While an object has over 4 MiB of results and no snapshot is requested, each action reads its session's result rows.
