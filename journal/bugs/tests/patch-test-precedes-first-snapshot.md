# A test of `up` stopped the world before its types were fixed

**Found by** a failure of `up_does_not_return_to_a_patch_that_a_later_build_has_replaced` in CI, without a message.
It passed 24 of 24 repeats, and failed in 4 of 8 once a preloaded library delayed each `fsync` by up to 150 ms.

**Cause.** After `down`, servers with any types may start the world, until the first snapshot of the new generation completes. `up` returns when the world
takes actions, which is earlier. If the test stopped the nodes in between, the old binary was admitted, and then refused by the check of the stored values,
with another message than the expected one. That is the documented behavior, and no action of the new build was durable yet.

**Fix.** The test creates a snapshot before it stops the nodes. 12 of 12 repeats pass with the same delays.
