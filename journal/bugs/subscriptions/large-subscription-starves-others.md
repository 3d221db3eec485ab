# On a slow link keyframes repeated without end, and later subscriptions got nothing

**Found by** an independent model tester.

**How it showed.** A client on 40 Mbit/s subscribed to eight books of 700 KB and to `balances`. The first book's keyframes filled the link.

**Cause.** An unread keyframe counted as backlog, so the next change was skipped and another keyframe followed. Even a frame without
changes counted as skipped. Each flush served the lowest subscription id first.

**Fix.** Keyframes count for at most 128 KiB of the 384 KiB that changes may use. Only a frame that is really withheld makes a subscriber
catch up. A socket's subscriptions catch up in turn.

**Test.** `an_unread_keyframe_displaces_no_change` and `subscriptions_take_turns_on_a_link_that_is_too_slow_for_their_changes`.

**Cost.** Up to 256 KiB more of unread output behind a keyframe.
