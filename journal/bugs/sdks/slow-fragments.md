# A view in parts never arrived on a link below 8 kB/s

**Found by** an independent model tester of [the parts](../views/slow-keyframes.md).

**How it showed.** At 6,000 bytes/s no SDK got a view of 40 kB in 60 s, and each connected 13 times. Without parts it had taken 13 s.

**Cause.** A part took over 2 s, so the SDK doubled its timeout. The `pong` behind the first part reset that, and the second part timed out.

**Fix.** A part that is not the last, and follows half a timeout of silence, postpones the reset as a large frame does.

**Rejected.** Letting every part postpone it. In a crowd each difference can come in parts, and the timeout would stay doubled for ever on a fast link.

**Test.** `test_the_timeout_stays_doubled_while_each_fragment_outlasts_the_initial_one`, for all four SDKs.

**Cost.** One reading of the clock for each frame.
