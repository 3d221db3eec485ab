# A stall just after a slow keyframe causes another reconnect (open)

**Found by** a model's review of [an earlier fix](bug-fragments-reset-silence-timeout.md), and shown only with a scripted gateway.

**How it showed.** A link stalled for 2.4 s within a keyframe, and for 2.5 s after it. Every SDK survived the first stall with its doubled timeout, and reconnected in the second.

**Cause.** Probably the first `pong` after the last fragment, which resets that timeout. No fix has been tried on the current SDKs.

**Test.** `test_known_issue_a_doubled_timeout_outlasts_a_stalled_keyframe`.
