# Which tuning mechanisms stay

## Problem

Each overload and fault had left a threshold or a backoff behind, about fifty in all. Eight could be disconnected at once without
a failing test, so nobody could tell which were still needed. Their timeouts depended on each other across a dozen files, and one
dependency was wrong: a long cut interval stretched the detection of a partition from 2 s to 8.

## Method

A scratch build read an environment variable that disconnected one of 37 mechanisms. The unit tests of the four roles and the
simulator's scenarios then ran once for each, without the random seeds. A test failed for 24 of them, in two cases by accident.

## Deleted

`0d98a56` has each of these.

| Mechanism | Replaced by |
|---|---|
| A default interval of 40 ms above 16 hosts | The cost model ([cut-protocol.md](cut-protocol.md)) |
| 0.36 ms of interval for each server of a host | The same |
| Each cut waits for every owner's status | Nothing |
| A longer heartbeat period above 800 nodes | Routers multicast a directive |
| A gateway's timeout grows with the cut interval | The measured delay of answers, which it already used |
| A server under pressure tells every peer | It tells those that send to it |

The relays' rules went with the relays, and the five bulk pacers with the bulk budget.

## Kept, with a test that failed without it

| Mechanism | Test |
|---|---|
| Queue delay lengthens the cut interval | `the_interval_rises_only_with_a_lasting_delay_and_falls_at_once` |
| Slow rounds space the cuts | `cuts_wait_for_no_status_and_grow_further_apart_while_none_completes` |
| Elections back off | `leaders_that_keep_stalling_are_replaced_less_and_less_often` |
| A ban lasts | `only_a_link_that_also_fails_probes_removes_a_server_and_only_once` |
| A stalled server is banned | `a_server_is_removed_for_a_missing_part_only_if_working_stores_do_not_answer_it` |
| A false suspicion backs off | `repeated_short_pauses_cause_one_preload` |
| Preload before the timeout | `survivors_load_a_silent_servers_shards_before_the_rollback` |
| A store gets time to restart | `a_dead_store_retires_until_its_successors_are_whole_and_is_used_again_when_it_returns` |
| Handoffs in batches | `a_server_is_refilled_with_large_shards_in_batches` |
| A new leader inherits silence | `an_election_does_not_delay_detecting_the_loss_of_the_leaders_machine` |
| Starvation extends the timeout | `stalls_quarantine_no_handler_while_most_servers_are_starved` |
| Reference probes | `only_a_link_that_also_fails_probes_removes_a_server_and_only_once` |
| A link that only carries probes | `a_link_that_carries_only_probes_counts_as_broken_after_a_long_timeout` |
| Paced status queries | `a_tool_that_floods_the_leader_with_queries_gets_few_answers_and_delays_no_other` |
| One rollback for many exits | `one_rollback_covers_a_machine_whose_processes_exit_100_ms_apart` |
| A gateway's timeout follows its answers | `slow_answers_stop_causing_repeats_and_a_lost_request_is_still_repeated` |
| Immediate redirects | `several_redirects_cause_one_repeat_at_the_new_shard` |
| A cut-off gateway closes connections | `a_silent_leader_closes_connections_only_if_epochs_advance` |
| A redirect narrows a connection's window | `a_migration_repeats_few_pipelined_actions_and_results_widen_the_window_again` |
| A timeout repeats few writes | `a_timeout_repeats_only_the_oldest_writes` |
| Commit delay | `the_deltas_of_one_snapshot_share_one_sync` |
| Adjacent blocks share a read | `nearby_blocks_share_a_read_and_every_block_reads_as_it_does_alone` |

## Kept, with a new test

No test had needed these. Each new test fails when its mechanism is disconnected.

| Mechanism | Test |
|---|---|
| The leader's clock skips its own pauses, and times without any contact; a window for reordered refusals | `manager/tests/health.rs` |
| Channel timers stretch with the interval, and back off for a congested peer or router | `saturation_and_congestion_thin_out_retransmissions` |
| A delay between copies of a placement | `a_node_that_sends_a_status_for_every_round_gets_few_copies_of_a_placement` |
| Three stores hear of each completion | `stores_hear_of_each_completion_without_waiting_for_a_heartbeat` |
| A replica may trail before it repairs | `a_replica_that_trails_the_quorum_briefly_fetches_nothing` |

## Kept without a test

| Mechanism | Why |
|---|---|
| A large undo runs off the tick thread | Its effect is real time; `long-interval-then-kill` in `workloads/faults/scenarios.toml` is its case. |
| Servers tick at 25 phases | Measured in [speed.md](speed.md). |
| A delay before a write to a store with a gap is repeated; two ticks before cuts pause | Both only save messages. These are the two accidents. |
| Nice values, time slices, the boost of late ticks, the huge-page switch, the gateway's linger | They are in the drivers, and were measured in [real-machines.md](real-machines.md) and [overload.md](overload.md). |

The aim was to keep at most half. That was missed: most mechanisms turned out to have a fault behind them. The balancer's, the splitter's and
compaction's thresholds were not examined, nor the new routers, admission, probation and bulk budget.

## Timeouts

`timeouts.rs` has those that depend on each other, and the compiler checks their order at the default failure timeout. A channel's scans
still stretch with the interval, but a peer's silence is now the sum of their periods. The test expects a report after 2.0 to 2.3 s at any interval.
