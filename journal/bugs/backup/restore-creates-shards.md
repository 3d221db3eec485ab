# A restored backup had shards of a new world

**Found by** an independent model tester of the operator's tools.

**Symptom.** One failed `stat` in `credentials issue` left a host without `origin.json`. Its server created its shards anew, the audit passed, and every command exited with 0.

**Cause.** The command took an error for absence. Each server chose between import and creation by its own directory alone.

**Fix.** The command fails. A server also compares its directory with the placement's lineage, in both directions, and on a mismatch the cluster blocks with the reason.

**Test.** `no_shard_is_created_beside_those_of_a_backup`.

**Cost.** None.
