# The checker against the deliberate defects

The checker's rule for holdings changed with `start_epoch`, so it met the defects again. A scratch build read the name of one `Defect` from an environment
variable, and each defect had one run with the faults below. The same faults, without a defect, found no violation.

| Defect | Faults | What failed |
|---|---|---|
| `EarlyDurable` | `kill_server`, `kill_machine` | A durable action was lost. |
| `AcceptStaleHello` | `kill_gateway` | A valid connection was replaced. |
| `SkipActionColor` | `delay_cuts` | A result preceded an epoch that had been seen. |
| `CountBrokenChain`, `ReportBrokenChain`, `SkipReportQuorum` | `prevent_catch_up` | An action became durable without a quorum. |
| `CompareRestoresByNumber` | `overlap_undo_restore` | `restored` gave a wrong outcome. |
| `RecoverWithoutProof` | `recover_without_reads` | The command succeeded, and durable actions were lost. |
| `SkipFsync` | `power_loss` | No store could supply the shards. |
| `SkipRestartRule` | `wipe_last_current_voter` | The cluster did not block. |
| `ParkStaleBounce` | `pay_migrating_character` | An action never finished. |
| `CoalesceUndo`, `KeepMessageCounts`, `SkipColorCheck`, `SkipInFlightLog`, `SkipLateMessages`, `LogInOneSnapshot` | Kills, `lose_messages`, `delay_cuts`, `compare_after_long_undo`, `pay_migrating_character` | The run did not finish. |

These are the 13 that it had met before, and four more. The other 15 were not tried, and only the simulator covers them.

`RecoverWithoutProof` was missed at first, because the scratch build enabled it only in the nodes, and the command applies the same rule.
The fault was also changed then, to leave only lagging stores readable.

## New faults

Reads that fail or hang use fault hooks, since a file's permissions do not affect an open descriptor. The first run found
[a bug](../bugs/store/fetch-stays-with-unreadable-store.md). At the five-minute interval no action becomes durable within the checker's 60 s, so those faults request
snapshots to show progress. They request none while the cluster repairs its replicas.
