# The page of a busy object said that the cluster does not answer

**Found by** an independent model tester of the clients.

**How it showed.** For an object with over 50,000 records in 24 hours, the page showed no holdings, blamed the running cluster, and repeated the search every 2 s.

**Cause.** The limit's error had no type, so the API answered 503, which the page retries.

**Fix.** The error is `TooManyRecords`, and the status 422. The page then requests an empty period for the holdings, and asks for a shorter one.

**Test.** `too_many_records_are_no_failure_of_the_cluster`.

**Cost.** A second request. The page shows no records until the period is shortened.
