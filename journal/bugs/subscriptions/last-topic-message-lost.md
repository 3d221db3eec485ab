# A destroyed publisher's last messages were lost without a gap

**Found by** an independent model tester.

**How it showed.** A handler published `closing` and destroyed its object. Subscribers got `not_found`, and neither the message nor a gap.

**Cause.** Messages leave after the handler's step, and the destruction dropped the topic before that. A lost frame, a full socket
or a reconnect just before a destruction had the same effect, since no later frame showed the skipped numbers.

**Fix.** A destruction sends the unsent messages, and then a last frame that continues the feed's sequence. A subscriber gets
`not_found` alone only if its gateway had every frame up to that one, and it had every message. Any other first gets a frame that
skips a number, which every SDK already reports as a gap.

**Test.** `the_message_of_a_handler_that_destroys_its_object_precedes_the_end_of_the_feed`, and
`a_topic_whose_object_is_gone_ends_with_a_gap_unless_its_last_frame_has_arrived`.

**Cost.** A gap can be reported where nothing was missed.
