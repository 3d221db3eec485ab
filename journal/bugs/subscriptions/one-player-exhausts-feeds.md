# One player's subscriptions exhausted a server, stopped the world's chat, or filled a link

**Found by** an independent model tester.

**How it showed.** A player reconnected in a loop and subscribed with another range each time. A server then copied each chat line
for 90,000 ended feeds, or queued every renewal behind their keyframes. With 64 ranges of one topic, each line crossed the link 64 times.

**Cause.** The only limit belonged to a connection. A server kept an ended feed for 10 s, all requests for an object shared one queue,
a topic had a feed for each range, and nobody was charged for frames.

**Fix.** An actor pays for what its feeds cost, wherever it connects.

- A gateway closes a feed that has no subscriber. That request, or a repeat, replaces one that the server still has queued.
- Keyframes queue by the actor that caused them, apart from renewals, and get at most `server.max_player_time_percent` of a server.
- A gateway has a budget for each actor: 8 MiB/s, in which a new feed counts as 50 ms, with a burst of 12 s. A frame is charged to the
  subscriber with most budget. While none has any, the feed is closed, and it resumes with a keyframe.
- A gateway learns from a topic's first frame that the name is a topic, and ignores its ranges from then on.

**Considered.** Keeping the limit on `subscribe` frames across reconnects refuses honest clients: an SDK sends all 64 again after each
`sync`, and an error ends a subscription for good. So the budget delays. Dropping the range of a topic is not enough, since
overlapping ranges of rows multiply each change in the same way.

**Test.** `an_actor_opens_feeds_at_a_limited_rate_across_its_connections`, `a_feed_is_suspended_while_its_only_actor_has_taken_too_many_bytes`,
`the_subscribers_of_a_topic_share_one_feed_whatever_their_ranges`, `a_closed_feed_gets_no_frames_unless_a_later_attempt_has_started` and
`repeated_and_closed_feeds_cost_no_keyframe_and_no_renewal_waits_for_one`.

**Cost.** Two fields in a feed's request, and one request when a feed ends. Two lookups for each subscriber of a frame of 1 KiB or more.
A player whose unshared subscriptions change by more than 8 MiB/s gets them in intervals. Each gateway has its own budget, so only the
servers' time limit bounds a player that cycles through many gateways.
