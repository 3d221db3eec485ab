# The simulator took a complete snapshot for one that never had a quorum

**Found by** a model developer, in seed 10001558 with `--faults disk-loss,disk-corruption,file-loss,snapshot,drain,crash`.

**How it showed.** `Replication` failed when handlers ran on the restored snapshot 62.

**Cause.** The check was wrong. The managers lost power after one had logged the completion of that retained snapshot, and before any had announced it. `manager recover` kept the record, but the checker saw only a pin of a recovery.

**Fix.** Such a pin counts as complete once `status` lists its completion while two disks have each shard.

**Test.** `a_recovered_cut_counts_as_complete_only_with_a_completion_record_and_a_quorum`. The defect `ConfirmRecoveredSnapshot` is still caught.

**Cost.** None in the product.
