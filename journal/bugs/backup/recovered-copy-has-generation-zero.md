# Backups took generation 0 of a `recovered-ID` snapshot for its real one

**Found by** an independent model tester of backups and upgrades.

**How it showed.** If such a snapshot was the newest copy, a restored cluster took it for another cluster's, and its pushes failed.
A `backup restore` of it could start below the lost cluster's generation, so that sessions outlived the restore.

**Cause.** `manager recover` records generation 0 for a snapshot that only the stores know. A push and a restore both compared that number.

**Fix.** For such a copy they use the first generation of the history that pushed it, which the manifest has. A fix in the manager would not have covered existing copies.

**Tests.** `a_restored_cluster_continues_its_own_copy_of_a_recovered_snapshot`, `a_restore_skips_the_generations_of_a_recovered_snapshots_history`.

**Cost.** None. Listings still show generation 0.
