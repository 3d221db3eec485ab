# Plans and probes held the leader's thread for seconds in large worlds

**Found by** an independent model tester of the documented limits (the refill), and by its fixer in the simulator (the rest).

**How it showed.** At 16,384 shards the plan to refill a server took about 10 s, so each leader was deposed before it had one. With 1,000 servers of 16 shards
in `worldcut-sim scale`, a rack's loss cost a step of 1,337 ms and a rollback after 6 s, and its return a step of 215 ms and two changes of the leader.

| Cause | Fix |
|---|---|
| Each move of a refill examined every shard. | The sources are indexed by their shard counts and by the shards' initial servers. A move examines at most 256 shards. |
| An evacuation ranked all targets for each shard, and each check of memory took five searches. | The targets are kept in rank order, and sizes and limits are in arrays. A failover's candidates are described once. |
| Before a rollback, the leader probed every link that a lost shard might need, and each store's echo once for each link. | It tests 256 links in a step and 1,024 in all, and each echo once in a step. |
| Each returned server got 64 probes in a step. | They share 4,096. |
| The creation of thousands of shards copied the table of owners for each at once, and so silenced their server for over 2 s. | A server creates 24 at a time. |

**Measured afterwards,** once each on a busy host. After `server add` at 16,384 shards, the leader stayed and `durable` took at most 0.7 s. With

    worldcut-sim scale --servers 1000 --machines 250 --machines-per-rack 84 --shards-per-server 16 --messages-per-s 0 \
        --packet-cost-us 5 --event partition-rack --duration-ms 14000

the longest step was 52 ms, of which 26 ms were real CPU time and the rest the model's packets. The most real CPU time was 41 ms, for the refill of 5,376 shards.
The leader stayed. The run of the loss alone had the default packet cost of 60 us, and was not repeated.

**Where the leader's time goes** with 125 machines and 250 servers on one host, at nine snapshots a second: 12% of a core. Of that, 39% received and recorded messages, 12% planned
replica groups and 11% looked for failures. With 64 machines at 17 snapshots a second it was 9%, and no function had over 4% of that. Write quorums are now checked only while a server is stalled; that gain was not measured.

**Tried and undone.** Two changes of the replica planner each made a run of `zones/large_cluster.rs` miss its limit of 90 s for balanced groups: a search for
replicas to balance only every 2 ms for each group, and a retirement that waits only for its own group's last change. Without them the three runs end at 80, 84 and 97 s
of simulated time, against 85, 98 and 112 s before this work. Each variant ran once, and the order of moves is chaotic, so the cause is not certain.

**Tests.** `the_servers_of_a_returned_zone_share_a_limit_on_probes`. `a_drain_and_a_refill_consider_few_candidates_for_each_moved_shard` counts the pairs of a shard and a server that a plan examines.
Only time shows the other causes, so they have the tester's script and the command above.

**Cost.** After the loss of over 1,024 links' shards, an untested broken link costs a second rollback. The 336 servers of that rack need about 8 s to join.
A server with little free memory may miss a small shard that would fit.
