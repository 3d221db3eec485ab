# Each retry made the queued keyframe obsolete, so subscriptions stayed stale for good

**Found by** an independent model tester.

**How it showed.** After a book with 960 feeds had migrated, its keyframes took 7 s in all. No subscription ever became current.

**Cause.** A gateway repeated its request within 4 s under a new attempt number, and ignored the answers to older ones. One late
renewal also turned a live feed into a request for a keyframe.

**Fix.** A timeout or a redirect repeats the same attempt, so any answer applies. The server encodes an attempt's keyframe once, and
answers a repeat with an empty frame. Only evidence of a loss starts another attempt: a frame that follows a missing one, or a server
that no longer has the feed.

**Test.** `a_keyframe_applies_after_timeouts_and_late_redirects` and `a_later_frame_shows_that_a_keyframe_is_lost`.

**Cost.** A lost keyframe of an idle feed is repaired one round trip and 20 ms later.
