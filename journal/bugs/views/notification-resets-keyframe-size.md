# A notification replaced the recorded size of a keyframe

**Found by** an independent model tester of [views in parts](slow-keyframes.md), as a lead. A unit test confirmed it.

**How it showed.** After a notification, the differences of a view above 256 KiB had no `pong` behind them, which a client that applies them slowly needs to stay connected.

**Cause.** A notification is an `update` frame, and the gateway recorded the size of each as that of the view. Its check of memory for the next keyframe read the same field.

**Fix.** Only a binary keyframe sets the size. A JSON frame is admitted by its own.

**Test.** `a_pong_follows_each_difference_of_a_large_view_after_a_notification` fails without the fix.

**Cost.** None.
