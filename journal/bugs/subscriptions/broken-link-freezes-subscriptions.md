# A gateway that could not reach a server froze its subscriptions, and gave new subscribers old rows

**Found by** an independent model tester.

**How it showed.** With `transport.mode = "direct"` and one broken link, a reader saw quantity 1 for 33 s while the durable value was 31.
A new subscription got the same row. There was no gap and no error.

**Cause.** A feed repeated its request without end, and served its replica in every state.

**Fix.** Nobody catches up from a replica whose renewal or keyframe is overdue. If the server is silent for as long as a connection
allows its own server (7 s by default), the gateway closes the subscribers' connections with `overloaded`, and the SDKs continue
elsewhere. A subscription that then starts at this gateway ends with `overloaded` after 1.75 s. A feed whose server sends other events
waits four times as long, and then ends with that error. Time without a leader does not count, nor does a pause of the gateway.

**Considered.** An error alone ends subscriptions that another gateway could serve. Closing alone leaves a client with one URL stale for good.

**Test.** `a_gateway_that_cannot_reach_a_server_shows_no_old_rows_and_sends_its_subscribers_away`,
`a_subscription_ends_if_its_server_only_redirects_it` and `a_subscription_outlasts_a_silent_leader`.

**Cost.** One lookup for each batch of events. A subscription that cannot be served for 28 s now ends, where it might have recovered later.
