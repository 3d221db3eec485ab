# `patch prepare` on every machine delayed `durable`, and took minutes

**Found by** the third run on 125 hosts, after [the first fix](prepare-saturates-leader.md). A developer reproduced the slow commands on one host.

**How it showed.** The commands took up to 285 s, and a poll of `status` 10 to 20 s. The leader's thread went from 0.33 cores to 0.7, and `durable` took 2.6 s while the standbys were added.
31 commands failed with "no leader" while their zone was cut off for 50 s.

| Cause | Fix |
|---|---|
| A command needed six whole statuses before it started its standbys, one more for each 500 ms that its request waited, and then one every 3 s. Each store asked for one after each change of the topology, which each machine caused. The leader gives queries a third of its thread, so that was full, and each waited behind all others. | They ask for a *summary*: the state, the placement, and each server's program and standby state. So do `patch status`, retiring servers, and every command while it waits for a request. |
| Each machine's request had a placement of its own. A placement goes to every node and holds the next cut, and requests precede the completion of a snapshot. | All waiting requests share one placement, and further commands collect for up to 1 s. The shards and nodes are visited once for each batch. |
| A command gave up after 15 s without a leader, like any other. | While its standbys load, it waits for 2 minutes. That time does not count toward their start's timeout. |

That the placements caused the 2.6 s is inferred: its windows were those in which the standbys were added. `durable` was not measured on one host.

| 36 machines and 72 servers with small objects, on one busy host | Before | After |
|---|---|---|
| CPU time of the leader's thread until the last command ends, s | 4.2; 3.0 | 1.1; 1.5 |
| The same, less the usual 0.1 cores | 2.7; 2.2 | 0.5; 0.4 |
| The last command, s | 13.1; 8.1 | 6.0; **11.5** |
| The host's load average | 137; 141 | 83; 174 |
| Placements for 40 machines at once, among fake nodes | 40 | 1 |

The commands' times follow the host's load. In the run of 11.5 s, the first standby started within 0.3 s, and then needed 10 s for its small shards. With 125 machines the old build finished no command in 170 s,
but that overloaded the host, so it shows little, and the new build did not run so.

**Still open.** Only 69 of 250 standbys were ready after 125 s. Most started 26 to 56 s late, for the first cause. Each then reads every cold row of its 2 GB, which a contended store serves at 32 MiB/s,
shared with the cold rows of evacuated shards. For a machine's two standbys that is one to two minutes. This follows from the code, and the rate is unchanged, since it protects `durable`.

On 125 hosts [afterwards](../../decisions/where-the-time-goes.md#the-release-on-the-same-hosts), no command failed, and 114 had ended after 135 s. **`durable` still took 3.5 s**, after the standbys had been added, so the placements were not its only cause.

**Also fixed.** In stage `retiring`, `patch status` listed the old servers as `other_build` or `down`; they are now `retiring` or `retired`. The leader logs why it transfers its role. "1 replicas" is in the singular.

**Tests.** `the_preparations_of_many_machines_share_few_placements` and the two others in `tests/preparations.rs`, `no_patch_command_asks_for_a_whole_status`, `a_preparation_outlasts_50_s_without_a_leader_while_its_standbys_load`,
`the_old_servers_of_an_active_patch_are_not_listed_as_failed_standbys` and `one_remaining_replica_is_in_the_singular`. The stores' request and the log line have none.

**Cost.** One more request in the protocol. A command can wait 1 s for its batch, and one whose managers are gone fails after 2 minutes instead of 15 s.
