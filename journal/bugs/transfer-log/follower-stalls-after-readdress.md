# `transfers follow` stalled silently after `machine readdress`

**Found by** an independent model tester.

**How it showed.** A follower kept running while the cluster moved to new addresses. It printed nothing more, and no warning.

**Cause.** It learned addresses only from the stores, which it could no longer reach.

**Fix.** After 10 s without an answer it warns, and connects again with the directory's topology and credentials. No wait inside the feed loops any more, so that also ends a wait at a gap.

**Test.** `a_running_follower_continues_at_new_addresses`.

**Cost.** A warning every 10 s while the cluster is down.

**A stall that this caused.** After any outage of 10 s, a directory with wrong addresses for every store replaced the right ones that the follower had learned. It cannot tell which are outdated, so it now prefers each set in turn.
`a_follower_whose_directory_has_wrong_addresses_continues_after_an_outage` shows it. After a long outage, a follower whose two sets differ continues up to 10 s later.
