# `--accept-data-loss` refused although retained snapshots were intact

**Found by** an independent model tester of the managers and membership.

**How it showed.** One store missed a second, in which two machines were lost. The command said "no running store has shards", and without a
leader no retained snapshot could be restored either.

**Cause.** It considered only the newest snapshot that any store had heard of, and inventories listed no pinned snapshots.

**Fix.** It takes the newest whole one among the snapshots that a store knows to be complete and that the branch descends from: watermarks, bases and
pins. A pin that a restore has replaced comes last. The newest whole *epoch* would not do, since a rollback may have abandoned it. `--history` alone
does not fall back, because it would then give up both branches to return to their common ancestor.

**Test.** `accepting_data_loss_resumes_from_the_newest_snapshot_that_is_whole`.

**Cost.** An inventory has one more number for each pin and shard. Stores send it only to a leader without a generation, or of another history.
