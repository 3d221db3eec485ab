# Queued full snapshots ran one by one

**Found by** the simulator, with seed 2201822 and machine losses.

**How it showed.** Of about a hundred requests, one finished every 0.9 s, and the last had no reply after 60 s.

**Cause.** Each request waited for a rewrite of its own.

**Fix.** A request joins any rewrite that started after its arrival.

**Tests.** `queued_full_snapshots_share_their_rewrites`.

**Cost.** Such requests can return the same snapshot, as those for ordinary ones do.
