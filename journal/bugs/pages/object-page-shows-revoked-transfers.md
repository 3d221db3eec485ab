# The object page showed revoked transfers as valid, and escrow as holdings

**Found by** an independent model tester, by hand.

**How it showed.** After a restore and Back, the page listed revoked transfers as valid. It counted escrow as spendable, and showed local times
beside a field `Since` that is read as UTC. In an outage it stayed blank and never retried, and records beyond the newest 1,000 were out of reach.

**Cause.** No answer had `Cache-Control`, so Back was served from the HTTP cache, or from the back/forward cache. The page ignored the report's `escrow`.

**Fix.** One layer adds `no-store` to every answer of the managers, and a page that returns from the back/forward cache reloads itself, since
some browsers cache pages despite that header. Holdings exclude escrow, which has its own lines. All times of both pages are in UTC and say so.
The page retries every 2 s after a network error or a status of 500 and above, and a button shows older records. An id that the world cannot have gets 404; it got 503, which the page would now retry for ever.
The dashboard's tables replace only the cells that have changed, which keeps a text selection, and the first problem stays in view.

**Test.** In `dashboard.test.mjs`, the tests from "an object's page lists escrow apart from the holdings" to "a refresh keeps the selection in a table";
`snapshots_are_created_and_deleted_and_readiness_follows_the_quorum` for the 404.

**Cost.** The dashboard's files, about 30 kB, are fetched with each load.
