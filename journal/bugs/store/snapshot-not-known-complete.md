# `--accept-data-loss` passed over a snapshot that no survivor had seen complete

**Found by** a reading of the choice, and then shown in the simulator. It was not shown on real processes.

**How it showed.** Two stores stopped just after they had synced a snapshot, and two rollbacks followed. After the loss of three other stores, the world resumed one
snapshot earlier, without a durable payment.

**Cause.** An epoch before a rollback may have been abandoned, with actions that were reported as lost, so the choice needs evidence that it completed. A store kept that
evidence only in memory and in layers that compaction removes, and the catalog only for five seconds.

| Option | Verdict |
|---|---|
| Take any whole epoch | Unsound. It can apply an action that was reported as lost. |
| Record the abandoned epochs in the placement | Changes the catalog's format and every placement's size. |
| Derive each generation's complete epochs from the catalog's rollbacks, and save them on the stores | **Chosen.** `manager/completions.rs`, in the stores' [record](../catalog-reconstruction/recover-forgets-drains.md). |

**Tests.** `a_snapshot_counts_although_no_survivor_saw_it_complete`. In every run, the simulator now checks that no record or inventory lists an abandoned epoch as complete.
That also covers the suspicion that `list_complete_ancestors` does, for which no case was found.

That test was the first to give up snapshots while a store freed files. The simulator then demanded two copies of the given-up snapshot, and of the older one. It now demands one of the older one.

**Cost.** About 20 bytes on each store for each of the last 1,024 generations.

**Limit.** The evidence is for those generations, and a catalog has it for 128. A store that has a generation's placement gets its record up to a heartbeat later.
