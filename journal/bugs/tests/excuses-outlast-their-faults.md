# Several excuses outlasted the faults that explain them

**Found by** an independent model reviewer of the tests, and by a model developer, by reading.

**How it showed.** It did not show in a run. Each excuse could have hidden lost data.

**Cause.** A fault set a flag, or added a copy, for the rest of the run.

| Check | It excused | Now |
|---|---|---|
| `Replication` | A destroyed or corrupted copy counted for as long as its snapshot was kept. | It counts until every member of the group is whole, undamaged and has that shard of the snapshot. |
| `Catalog`, `LastCopy` | A second recovery could abandon any cut of the first. | Only one on which no handler has run, or by an operator's choice. |
| `ClientProtocol` | After one fork, any `history_lost`, which discards the client's durable actions. After one restore, any unknown outcome. | Only until the client's next `sync`. After a fork, each restore renews the excuse, since it may continue another branch. |
| The checker's gaps of the transfer log | Expired records after one full disk | Only after every store's disk was full. |
| | Any gap before the end of an upgrade or of a backup's restore | None after an upgrade from a release that had a log. Otherwise it ends before the first later action. |
| The checker's `snapshot verify` | A shard without any intact replica, during a repair | It needs one. |
| The checker's quarantines | An exit up to 2.5 s later | 2 s. The wait for the next poll had been granted twice. |

**What it found.** [A needless `history_lost`](../gateway-and-sessions/history-lost-after-forks-choice.md), in 9 of 1,500 seeds with five disasters.

**Tests.** In the simulator's `check/tests.rs`: `a_destroyed_copy_counts_toward_a_quorum_only_until_its_repair`, `the_layers_of_a_store_with_a_flipped_bit_count_only_until_its_repair`,
`a_recovery_may_abandon_the_cut_of_another_only_before_that_has_run`, `a_fork_excuses_an_unknown_outcome_or_a_lost_history_only_until_the_next_sync` and
`a_restore_excuses_no_unknown_outcome_after_its_sync`. In the checker: the last three of `test_transfers.py`, and two more falsifications.

**Not narrowed.** The checker skips the holdings of the parties of an action whose outcome a restore left unknown. That affects only the revoked snapshots from that action to the restore.
`attach` cannot know the faults of others. The benchmark's rules stay, so that its results remain comparable.

**Cost.** None in the product.
