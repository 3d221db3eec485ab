# A stop beside one broken link paused saving

**Found by** an independent model tester.

**How it showed.** Two of four hosts could not reach each other, which the quorums hid. A third one stopped with exit status 0, and nothing became durable for 10 to over 35 s.

**Cause.** The leader counted the stores that it reaches itself, and not those that a shard's server reaches.

**Fix.** Before a machine leaves, the leader probes the links from the servers of its groups to the other stores, as before a store retires. The balancer moves the shards of a link that fails, and the machine waits for that. A further replica would also do, but takes far longer than a handoff. The store is excluded only once its machine has no shard: in a cluster of three, no server could take those otherwise, and the pause would become a rollback.

That alone failed in two of three runs on links of 16 Mbit/s: the new owner was still streaming the moved shards' cold rows when the store stopped, and its misses then competed with the repair. So a stop also waits for the servers that load cold rows of its groups.

**Tests.** `a_stop_first_moves_the_shards_whose_owner_needs_its_store_for_a_quorum`, `a_stop_waits_for_a_server_that_loads_cold_rows_of_its_store`.

**Cost.** A stop takes about two more reconciliations, 0.1 to 0.4 s, for each 64 machines. If no server reaches two other stores, it ends at the timeout with a warning.
