# A view that grew by differences got no `pong`s

**Found by** an independent model tester of the clients, by reading. A real cluster confirmed it.

**How it showed.** A difference added 400 kB to a small view. None of the 40 later differences that were checked came as a fragment with a `pong`, contrary to the protocol.

**Cause.** The gateway took the size of the last keyframe for that of the view.

**Fix.** It adds the differences since that keyframe, which gives an upper bound.

**Rejected.** The exact size, for which the gateway would have to apply every client's differences. A new keyframe after each 256 KiB, which can double a view's traffic.

**Test.** `a_pong_follows_each_difference_of_a_view_that_has_grown_since_its_keyframe` fails without the fix.

**Cost.** A small view that changes also reaches the bound. Until its next keyframe, each difference then costs a `pong` and 18 more bytes.
