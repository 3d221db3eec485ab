# Evacuations kept the balancer from finishing any move

**Found by** a run on 125 hosts, and reproduced on one by an independent model tester.

**How it showed.** Minutes after a zone's return, 83 servers had 15 shards and 84 had 4.

**Cause.** Each evacuation cancelled every balancing move, whose targets discarded what they had loaded. It also left some server without cold rows, and no balancing
started while any server lacked some. With 250 servers, probations came more often than one batch took.

**Fix.** An evacuation runs beside the balancing moves, and takes its last cut first. It cancels them only if it could move more shards with their memory. A balancing move whose
shard must now leave becomes an evacuation of its own. A queued move waits only for the cold rows of its two servers. Offloading by measured load still waits for all
servers, since their reports set the median.

**Tests.** `an_evacuation_cancels_no_balancing_move_of_other_servers`, `a_server_that_lacks_cold_rows_delays_only_its_own_balancing_moves`.

**Cost.** An evacuation shares the stores with paced balancing reads. That was not timed at scale.
