# A rate limit with the longest period limited nothing

**Found by** an independent model tester of the game API.

**How it showed.** With `limit_action_rate(name, 1, Duration::MAX)`, five of five claims of a reward succeeded.

**Cause.** The expiry time overflowed, and so lay in the past.

**Fix.** A period counts as at most 146,000 years.

**Test.** `the_longest_period_allows_one_burst`.

**Cost.** None.
