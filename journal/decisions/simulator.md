# The simulator

## The problem

The promises must hold for every interleaving of a cut, a migration, a compaction and a failure. A run on
real processes takes tens of seconds, meets a window of one millisecond by luck, and cannot be repeated.
Every role is a state machine without I/O, so one thread can run them all under a seeded schedule.
`docs/testing.md` describes the result.

## Decisions

**The checkers trust no node.** They watch messages, disks and client frames. Three ways to learn what a
store holds durably were considered:

| Option | Outcome |
|---|---|
| Keep a copy of each `Write` message | Not built: it shows what was sent, not what was synced, compacted or removed. |
| Open the store's own reader on a copy of the disk at each completion | Not built: it costs the whole log each time, and shares the index whose bugs it should find. |
| A second reader of the frame format, over synced bytes, read incrementally | Chosen. It must change with the format. Bug 8 was in the store's index. |

**The game carries the evidence.** Each step of an action writes a receipt, and each result lists what moved.
Totals alone cannot show a lost action that took effect, a step that ran twice, or an effect without its cause.

**A seed drops most kinds of faults and actions**, so that the others meet more often, and three faults in ten
wait for a protocol message. Their separate yield was not measured.

**Scenarios, not seeds, are the regression tests.** A seed stops reproducing its bug with the next change of any
timer. Each scenario was run with its fix reverted. Three of the first five passed anyway: two missed the
window and were rewritten, and the third showed that its fix had become redundant (bug 2).

**Random seeds are not enough.** Of 200 seeds, this many caught each deliberate defect:

| Defect | Seeds | Defect | Seeds |
|---|---|---|---|
| `SkipFsync` | 200 | `KeepMessageCounts` | 34 |
| `EarlyDurable` | 198 | `CoalesceUndo` | 23 |
| `CountBrokenChain` | 149 | `KeepMirrors` | 14 |
| `SkipInFlightLog` | 126 | `AcceptStaleHello` | 8 |
| `SkipLateMessages` | 123 | `SkipMirrorColor` | 0 |
| `ParkStaleBounce` | 64 | `SkipActionColor` | 0 |
| `SkipColorCheck` | 38 | `SkipRestartRule` | 0 |

The last three need several conditions at once, and only their scenarios catch them. So a clean run of random
seeds says little about real bugs of those kinds.

## Bugs found

No seed has shown an inconsistent snapshot or a false `durable`. The bugs were in the archive's housekeeping and in
liveness.

| # | Seen as | How often | Cause | Fix |
|---|---|---|---|---|
| 1 | A drain blocked the cluster, or rolled it back | 9 in 10,000 seeds by symptom | A handoff's target asked only for the layers after its preload. Compaction had folded them into a newer base on every store. | The fetch also offers epoch 0 as an origin. |
| 2 | World creation never finished | 3 in 10,000 | A store lost a base before the first snapshot, and stores repaired only complete snapshots. | First a second rewrite by the server. Stores then learned to repair open epochs, and that rewrite was removed. |
| 3 | A rollback without a cause during a handoff | 1 in 100,000 | Messages for the arriving shard filled the target's inbox, so it refused the late batch that the handoff's snapshot waited for. | Late batches are always accepted. Their senders have cut, so they are bounded. |
| 4 | A retained snapshot lost a shard | 1 in 100,000 | A restart reads only directories, so it indexed a block that had been found corrupt. Garbage collection could then keep that one and drop the repaired copy. The other replica's disk was lost later. | A marker file makes the next start verify that file. |
| 5 | A manager panicked inside the Raft library | 4 in 10,000, once machines were replaced | It was elected with its own demotion in its log, applied it, led on as a standby, and removed itself. | A leader that stops being a voter steps down. |
| 6 | A rollback of nearly every server without a cause | 2 in 100,000 | Two managers were cut off together, and so had a quorum. At the repair, the first heartbeat to arrive made all other servers look silent. | Time in which the leader hears no node at all counts as no node's silence. |
| 7 | A flipped bit was never repaired | 2 in about 130,000 | A scrub pass followed new files for as long as they appeared faster than it read them, and never returned to the old ones. | A pass ends at the files that existed when it began. |
| 8 | A complete snapshot had one copy | 1 in 80,000 | A compaction's sync failed and the store crashed. The restart indexed that copy, from the page cache, in place of the original, and removed the original's file. | The original is held until the unconfirmed copy has been written again. |
| 9 | A complete snapshot had one copy | 1 in 1,000,000 | A store was retired just before a snapshot completed on it and one other. The manager released it after a delay, on the assumption that the others' "recent" snapshot was then new enough. | It compares epochs. |

Bug 8 was caught by luck: a new leader announced the snapshot only after the loss. Repair would otherwise have
hidden it. The `Replication` check now also runs whenever a store has removed a file.

## False alarms

Each was a fault of the simulator, and was fixed there.

- Resuming a paused server merged several polls, so a tick from before a rollback counted as one after it.
- A store acknowledged a layer, found a flipped bit in it and discarded it, all before the snapshot completed.
  That is the loss of one replica, not a miscount. The check now credits a damaged store with what it wrote.
- Twice the generator wiped a second disk too early. The first store's disk had an intact path, but made of
  layers that the store had already discarded. The generator now waits for the store to report its repair.
- A topology change before the world existed altered the configuration from which it was created.

## Cost

The aim was 10 ms for a seed. It was missed: a seed takes 15 to 20 ms of CPU on a busy machine, for about 2.7
simulated seconds and 5,300 events. The profile is flat: about 72% in the nodes and their driver, and about 13% in
the checkers. Half of the time is the final phase, in which everything must finish. Shorter runs would be cheaper,
but would check less.

## Managers that could not send

Seed 593,971 rolled back without a cause. Two managers could not send to any other node for 3.7 s, and elected one of
themselves. Servers and stores kept reporting to the old leader, but gateways report to every manager when they hear
none. So the new leader never saw a gap in its contacts, and after the repair it blamed the servers that reported last.
Only servers and stores now count as contact.

## Long runs before the routers

All of seeds 3,000,000 to 3,999,999 pass at `c344201`. The run takes about four core-hours, and the table counts it.
All of seeds 4,000,000 to 4,399,999 pass at `8c37df9`.

| Faults | Rollbacks | Handoffs | Snapshots checked | Durable actions | Lost actions |
|---|---|---|---|---|---|
| 7,095,905 | 977,693 | 417,050 | 13,692,125 | 38,706,325 | 11,198,929 |

## Each deliberate defect and its check

| Defect | What it does | Caught by | In |
|---|---|---|---|
| `SkipColorCheck` | Applies a later epoch's message without cutting. | `CommitAudit` | random seeds |
| `SkipInFlightLog` | Leaves in-flight messages out of the part. | `CommitAudit` | random seeds |
| `SkipLateMessages` | Leaves out those that arrive after the cut. | `CommitAudit` | `deliver_a_message_after_the_cut` |
| `LogInOneSnapshot` | Logs a message that is late for two snapshots in only the first. | `CommitAudit` | `deliver_a_message_after_two_cuts` |
| `KeepMessageCounts` | Keeps message counts across a rollback. | `CommitAudit` | `abandon_a_message` |
| `CoalesceUndo` | Does not undo the oldest open epoch. | `DurableResult` | `undo_several_open_epochs` |
| `SkipMirrorColor` | Reads a later epoch's mirrors without cutting. | `ConsistentCut` | `read_a_mirror_of_the_next_epoch` |
| `KeepMirrors` | Keeps mirrors across a rollback. | `ConsistentCut` | random seeds |
| `ParkStaleBounce` | Parks a bounce whatever its migration count. | `Liveness` | `bounce_a_message_while_its_object_returns` |
| `AcceptStaleHello` | Lets an older connection replace a newer one. | `ClientProtocol` | `deliver_a_hello_late` |
| `SkipActionColor` | Sends actions without the gateway's epoch. | `ClientCausality` | `act_after_seeing_the_next_epoch` |
| `EarlyDurable` | Reports `durable` one snapshot early. | `DurableResult` | random seeds |
| `SkipFsync` | Acknowledges a write before `fsync`. | `Replication` | random seeds |
| `CountBrokenChain` | Counts a replica whose chain has a gap. | `Replication` | `write_to_a_replica_with_a_gap` |
| `ReportBrokenChain`, `SkipReportQuorum` | Completes a snapshot from store reports with a gap, or without a quorum. | `Replication` | `write_to_a_replica_with_a_gap` |
| `SkipColdStartHistory` | Begins no history at a cold start. | `Catalog` | `stale-cold-start` |
| `IgnoreFork` | Goes on although a store has proved a fork. | `Catalog` | `stale-cold-start` |
| `RecoverWithoutProof` | Recovers without all holders but one. | `Catalog` | `recover_from_a_lagging_store` |
| `RecoverRecordedSnapshot` | Recovers only what a store has recorded as complete. | `Catalog` | `lost-quorum` |
| `ConfirmRecoveredSnapshot` | Runs on a recovered epoch before it has a quorum. | `Replication` | `lost-quorum` |
| `RunUnrecordedGeneration` | Runs before stores have saved the generation. | `LostAction` | `lose_the_catalog_after_an_unrecorded_rollback` |
| `ReuseConnectionTerms` | Numbers connections by the Raft term. | `ClientProtocol` | `lost-cluster` |
| `CompareRestoresByNumber` | Ignores which history a client last saw. | `DurableResult` | `restore-tree` |
| `KeepLostRouter` | Keeps sending to a silent router. | `Liveness` | `lose_a_router` |
| `RequireForwarder` | Has no route without a forwarder. | `Liveness` | `lose_both_forwarders` |
| `SkipDirectCopies` | Sends control messages only through routers. | `Liveness` | `pause_every_router` |
| `SealPartialMarker` | Seals before markers cover every owner. | `CommitAudit` | `delay_one_hosts_marker` |
| `SealOnlyByMarkers` | Does not replace a lost marker. | `Liveness` | `lose_a_marker` |
| `AcknowledgeByOwnSeal` | Takes its own seal as an acknowledgement. | `CommitAudit` | `lose_a_batch_of_a_sealed_sender` |
| `SkipTermFence` | Lets a restarted manager join without the leader's reply or a higher term. | `Liveness`: a committed rollback is lost, and the cluster blocks | `forget_an_acknowledgement_of_a_paused_leader` |
| `SkipRestartRule` | Lets a restarted manager vote at once. | `Liveness`: the stores show that the catalog is stale, and the cluster blocks | `restart_a_manager_with_an_old_disk` |

## Failures of other systems

Public bug reports of games and snapshot systems fall into the kinds below. Tests without a path are in
`tests/simulation/reports.rs`.

| Kind of failure | Test |
|---|---|
| One side of a transfer is saved; stackable goods escape the audit | `both_sides_of_a_transfer_roll_back_together`, with two currencies |
| Two stores are restored to different times | `a_cold_restart_keeps_every_durable_action` |
| An older save or a late reply overwrites a newer one | `late_writes_and_reports_change_nothing` |
| A server switch loads a stale inventory | `a_migration_from_a_slow_server_carries_the_newest_state` |
| Messages reach an object's old copy, loop, or strand an escrow | `payments_and_escrow_follow_objects_that_never_stop_migrating` |
| Routing points at a stopping server | `draining_a_server_under_load_loses_no_action` |
| In-flight state goes to the wrong owner after rescaling | `in_flight_messages_are_restored_onto_fewer_or_more_servers` |
| Data after the barrier is in the snapshot, or data in flight is not | `cuts.rs`, `rules.rs` and the defects above |
| A full save blocks the tick, overlaps another, or is loaded half written | `a_full_snapshot_on_slow_disks_stops_no_tick`, `overlapping_full_snapshots_are_both_whole`, `a_full_snapshot_that_a_crash_interrupts_is_never_loaded` |
| A scan misses rows that move | `a_scan_yields_each_row_once_as_of_its_start` in `worldcut-core` |
| A commit looks failed, and cleanup deletes its data | `a_commit_with_an_unknown_outcome_loses_no_data` |
| A corrupt, leftover or unreadable copy is loaded or skipped | `recovery_skips_a_corrupt_or_stale_replica`, and `outages.rs` |
| A write is confirmed without its second copy | The `Replication` check |
| A full disk gives a silent partial save | `full_disks_delay_snapshots_and_show_in_the_status` |
| An empty archive starts a new world | `with_every_archive_disk_empty_the_cluster_blocks_and_creates_no_world` in `outages.rs` |
| An oversized object is never saved | `src/tests/misuse.rs` in `worldcut-core` |
| The save at shutdown fails | `down_saves_an_action_that_no_periodic_snapshot_has` in `lumen-reach` |
| A client diverges after a reconnect | The `ClientProtocol` check, and the SDKs' conformance suite |
| A patch destroys items | `patch.rs` in `worldcut`, and `an_exploit_is_found_and_undone` in `lumen-reach` |

## The faults of a seed

The game has payments over several hops, gifts, escrow, timers, migrations, mirrors and failing handlers.
Each step of an action leaves a receipt in its object, so a snapshot shows which steps it holds.

| Area | Faults |
|---|---|
| Network | Delay, reordering, duplication, loss, connection resets, and outages of a machine's routed traffic. Full, one-way and partial partitions that drop or buffer. |
| Processes | Pauses, crashes with refused connections, and silent power loss, of a node, a machine or the cluster. A stop can fall between the writes of one job. Slow jobs. |
| Disks | Lost and torn unsynced writes, failed writes and syncs, flipped bits, and empty or stale disks. |
| Storage, in four seeds of ten | Full disks; reads that fail, hang or return wrong bytes; damaged sync markers; files that are missing for a time or for good. Several kinds at once strike one disk, a replica group or every store, across restarts. |
| Clients | Reconnects, with the old connection's `hello` and actions arriving late. |
| Operator | Create, `--full`, pin, delete and restore snapshots; drain or add a server; add or replace a machine. |

Random faults stay within what the design tolerates: one manager loses its disk, and a second store loses data
only after the first is in sync again, unless the group together keeps every block. Scenarios in `outages.rs` go beyond that, and expect the cluster to block.
Those in `partitions.rs` have partitions and backlogs that last for up to 70 s.

## What each check requires

The checkers see messages, disks and client frames, and no node's memory. They read the stores' files with a
reader of their own, and only the bytes that a power loss cannot take.

| Promise | Check | What must hold |
|---|---|---|
| P1 | `Replication` | Two machines hold each shard's whole chain durably when a snapshot is announced. While it is kept, no store's removal of a file leaves fewer. A copy that a fault has destroyed counts until its repair. |
| P1 | `LastCopy` | No removal of a file leaves all disks together without a shard of a kept snapshot, whatever faults have done to its other copies. |
| P1 | `Catalog` | A version names one placement. A generation starts from the newest complete snapshot, and no older generation completes one afterwards. |
| P1 | `ReplicaContents` | At the end, each replica of each kept snapshot yields the rows that it had at completion. |
| P2 | `Conservation` | In every snapshot, currencies and items match both the game's receipts and the ledger, and the messages in flight are those sent and not applied. |
| P2 | `ConsistentCut` | Each step is applied or in flight at most once, and only with the steps that caused it or that it read. |
| P2 | `ClientCausality` | No snapshot has an action without the results that clients had seen before it was sent. |
| P3 | `ObjectCount` | Each object appears once, in a shard or in flight. |
| P4 | `TickGap` | No server goes 100 ms without a tick, outside its own faults, rollbacks and handoffs. |
| P5 | `DurableResult` | A durable result equals the one in a complete snapshot, and in every snapshot that descends from it. After each `sync`, the world has every durable action that the client has not been told to give up. |
| P5 | `LostAction` | A lost or failed action is in no snapshot, and a revoked one is not in the world. |
| P5 | `Balances` | Each player's final gold and items equal the sum of the results. |
| P5 | `IdReuse` | No two actions get the same object or item id, across rollbacks too. |
| P5 | `ClientProtocol` | No frame contradicts an earlier one, and no outcome is unknown without a restore or a fork since the client's last `sync`. |
| P6 | `RollbackCause` | Each rollback follows an operator's command, a stopped server, or pauses and outages of servers that add up to half the timeout. A rewrite of lost shards can cause one too. |
| P6 | `Liveness` | Within 60 s of the repairs: every action and admin request has an outcome; no message, call or timer remains; every replica is in sync, and every lost file is repaired; the state is `running`. |
| | `Patch` | The servers of a generation have the same stored types. A generation that a patch starts undoes no result of the one before. |
| | `CommitAudit` | The manager's own audit never objects. |
| | `NodeInvariant` | No node panics or reports an inconsistency. |
