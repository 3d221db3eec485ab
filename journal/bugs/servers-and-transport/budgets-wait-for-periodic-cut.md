# Budgets waited for the periodic snapshot

**Found by** an independent model tester of the five-minute interval.

**Symptom.** An SDK stopped sending after 8,192 actions, and a zone could publish only 1 MiB of events, until the next periodic snapshot. A session's
32 MiB of results had the same limit.

**Cause.** Only a snapshot frees these, and only a large journal asked for one.

**Fix.** A result or an event that finds its budget an eighth full marks the epoch. The leader then shortens the interval to 250 ms for one cut. Each
unacknowledged action counts 1 KiB, so the same test covers their number.

The request is not urgent, as a journal's is. A client that never acknowledges would otherwise cause a cut with every action, at any interval, and override the pacing of a large cluster.

**Tests.** `a_session_with_many_provisional_results_gets_a_snapshot`, `an_outbox_that_is_an_eighth_full_asks_for_a_snapshot`.

**Cost.** Up to four snapshots a second while such a budget is in use.
