# A machine that got SIGTERM after the final snapshot exited with 1

**Found by** an independent model tester.

**How it showed.** The machines with servers stopped after a final snapshot. Those with the managers got the signal 3 s later, waited for the timeout, and reported a possible rollback.

**Cause.** The leader evaluated stops only while the world ran.

**Fix.** While the owners of the current generation are released after a final snapshot, every further machine is released with it, unless it has a server that may yet get shards. During a recovery the leader releases none, but says whether it has shards. A machine that has no shard never reports a rollback, even without a leader.

**Tests.** `machines_without_servers_stop_at_once_after_the_final_snapshot`.

**Cost.** None.
