# A stall just after a slow keyframe caused another reconnect

**Found by** a model's review of [an earlier fix](../sdks/fragments-reset-silence-timeout.md), with a scripted gateway.

**How it showed.** A link stalled for 2.4 s before a keyframe's last fragment, and for 2.5 s after it. Every SDK survived the first stall with its doubled timeout, and reconnected in the second.

**Cause.** A fragment postponed the reset of that timeout only if the frame was incomplete afterwards. So the last one never did, and its `pong` reset the timeout. A slow difference had the same fault.

**Fix.** The last of several fragments counts like the others.

**Rejected.** Counting a frame's only fragment too. With one view a second each would seem slow, and the timeout would stay doubled.

**Tests.** `test_a_doubled_timeout_outlasts_a_stalled_keyframe` and `test_a_doubled_timeout_outlasts_a_stalled_difference` fail without the fix, for all four SDKs.

**Cost.** A doubled timeout lasts for one more fragment.
