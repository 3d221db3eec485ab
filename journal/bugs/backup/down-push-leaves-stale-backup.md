# `down --push` stopped the world with a stale backup

**Found by.** An independent model tester.

**How it showed.** A first push of 30 s left the backup 30 s behind, so the final copy timed out after the clients were gone. In an idle world the final snapshot was not copied, and the restored world's timers were late.

**Cause.** The first phase ran once, up to the snapshot of its own start. The second skipped an idle world, as the follower does.

**Fix.** The first phase repeats until one copy takes half of the time that the final one may take. After three copies that gain less than a tenth, it goes on only if the last one would have fitted, and otherwise stops nothing.
The final snapshot is always copied.

**Tests.** `down_stops_nothing_if_the_final_copy_would_time_out`, `down_copies_the_final_snapshot_of_an_idle_world`.

**Cost.** The world runs for longer before it stops. The last copy's duration is only a prediction, so an uplink that slows down afterwards still ends in exit status 1.
