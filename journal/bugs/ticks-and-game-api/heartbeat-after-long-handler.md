# Two long handlers rolled the world back

**Found by** an independent model tester of the game API.

**How it showed.** Timers of 1.2 s each, within the limit of 1.5 s, made the leader declare their server lost.

**Cause.** A poll decided on its heartbeat with the time from before its handler, and the next poll ran another handler first. Acknowledgements to peers also waited for four scans, with one scan for each handler.

**Fix.** After a step of over 50 ms, one poll runs no handler and lets the driver write to its sockets. A late scan acknowledges every batch.

That alone still left one rollback on real processes. The driver's wait runs no other task if an input is already queued, so the heartbeat could stay unwritten. The driver now yields after any poll that follows a gap of 100 ms. One of two runs still failed, perhaps since a change of the leader takes several round trips. The pause now lasts for a sixteenth of the step beyond 100 ms, and six runs of six passed.

**Tests.** `a_pause_separates_two_long_handlers`, `the_first_scan_after_a_long_handler_acknowledges_every_batch`. A scenario in the simulator passed without the fix, and was dropped. No test in the project covers the yield.

**Cost.** One timer wait after each such step, and up to 6% of the time of a server that runs only long handlers.
