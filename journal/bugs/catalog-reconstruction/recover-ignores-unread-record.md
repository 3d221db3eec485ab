# `manager recover` did not wait for unread `recovery` files

**Found by** an independent model tester of disk faults.

**How it showed.** The managers lost their disks, and the stores misread their `recovery` files for 10 s after a cold start. `manager recover` exited with 0, and every snapshot lost its name permanently.

**Cause.** A store that [retries that read](../store/misread-record-files.md) sends an empty record and a `disk_error`. The command waited only for stores with a `read_error`.

**Fix.** The command also waits while such a store retries. The store stops 30 s after its start, so damaged files only delay the recovery.
Reporting a `read_error` was rejected: the command would refuse after 10 s and suggest `--accept-data-loss`, although the stores have every snapshot.

**Tests.** `a_recovery_waits_for_misread_recovery_files_and_keeps_snapshot_names` and `a_recovery_keeps_the_snapshots_if_every_recovery_file_is_damaged`, on real processes.

**Cost.** One damaged `recovery` file delays a recovery until 30 s after its store's start.

**Limit.** A file that is still unreadable at the store's last retry counts as damaged. If all are, the snapshots remain as `recovered-ID`.
The command does not wait for a store that reports another error too, or if an earlier command has already forced the quorum.

**A regression**, found by another independent model tester before the release: the wait kept each store's first status. With `--accept-data-loss` the command then ignored that a local store
had fallen silent meanwhile, and gave up its durable actions. Each round of the wait now polls every store. The test is `a_store_that_falls_silent_during_the_wait_for_records_stops_a_recovery`.
