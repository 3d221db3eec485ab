# Servers stayed overfull after a zone's return

**Found by** the second run on 125 hosts, which had 1 to 15 shards on a server after three minutes, for a mean of 9. A developer reproduced those figures after
[the first fix](../patches/frequent-evacuations-starve-operations.md), with the real managers among 125 fake machines, an evacuation every 4 s, and shards whose cold rows take 12 s.

| Cause | Fix |
|---|---|
| Only a server below 70% of the mean got shards. Only one above 1.5 times the median load lost any, and only while no cold rows were loading, which was never. | A server above 1.2 times the mean count gives shards to those below the mean, unless one would become busier than it, or than 1.15 times the median. |
| A target took its initial shards from any owner with two more than itself. | The owner must be above the mean. |
| Each evacuation discards the plan, so only its first batch ran, which had the lowest shard ids. | A batch takes the shards of the fullest sources. |
| A refill started only while no evacuation was in progress, and one that waits for cold rows takes many seconds. | It starts beside evacuations that are a second old. |

| Most shards on a server, over the mean, 180 s after the return | Cold rows take 12 s | 20 s |
|---|---|---|
| Before | 1.62 | 1.62 |
| Without the batch's order, and with overfull servers relieved after the refill was planned | 1.40 | 1.51 |
| After | 1.19, from 100 s on | **1.30** |

The second row failed because the plan counted on moves of the refill that the next evacuation discarded.

## After the third run

The next run on 125 hosts still had 16 shards on a server for 110 s, and 12 after three minutes. The model above lacked two things: a lost shard's cold rows load one shard after the other, and a balancing move preloads all rows.
With 20 s for each such stream and 8 s for each preloaded shard, it has about the same course.

| Cause | Fix |
|---|---|
| No shard left a server that lacked the cold rows of any shard, and the fullest servers lack them longest. | Only the moving shard needs its rows, unless the target is on the same host. |
| An overfull server's shards were planned for the emptiest servers. Evacuations choose the same ones, so they were loading, and the moves waited. | Those are left out. |

| Most shards on a server, over the mean, one run each | 90 s | 120 s | 180 s | 180 s, without evacuations |
|---|---|---|---|---|
| Before | 1.62 | 1.62 | 1.40 | 1.12, from 150 s on |
| The first fix | 1.40 | 1.30 | 1.30 | 1.12, from 120 s on |
| Both | 1.40 | 1.30 | 1.19 | Not run |
| Both, with 16 s for a preloaded shard | 1.51 | 1.40 | **1.30**, on two servers | Not run |
| Rejected: batches of 1 GiB from other hosts, alone | 1.62 | 1.63 | 1.64 | Not run |
| Rejected: those with the first fix | 1.52 | 1.40 | 1.30 | 1.12, from 120 s on |

A larger batch holds the next one for longer. Choosing only resident shards for the second fix changed nothing. With an evacuation every 4 s, about eight servers always had under five shards, which is what released probations leave.
With both, [125 real hosts](../../decisions/where-the-time-goes.md#the-release-on-the-same-hosts) had 1.21 after 180 s. The tests are `a_resident_shard_leaves_another_host_whose_server_loads_cold_rows` and `an_overfull_server_gives_no_shard_to_one_that_loads_cold_rows`.

**Still open.** A server gets one large shard for each stream of cold rows, so eight need over eight such streams. Servers that have just ended a probation have few shards for that long.

**Tests.** `a_refill_that_is_interrupted_near_its_end_leaves_no_server_overfull` and `a_refill_does_not_wait_for_a_slow_evacuation`. The table is from
`the_customers_cluster_is_balanced_three_minutes_after_the_return_of_a_zone`, which is ignored for its duration.

**Cost.** More moves, each of which stops a shard for one snapshot. Some shards no longer return to their initial server.
