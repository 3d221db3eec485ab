# A large ledger stalled ticks at each snapshot

**Found by** an independent model tester of the game API.

**How it showed.** With 40,000 untouched currencies in each zone, every snapshot stopped every server for about 200 ms.

**Cause.** The choice between the tick thread and a job ignored the ledger and the totals that each layer repeats. The first mint after a cut also copied the shard's ledger, which the snapshot shared.

**Fix.** Their entries count in that choice, and a job frees the old ones. A shard records only the epoch's changes, and the encoding adds them to the parent snapshot's ledger.

**Tests.** `a_large_ledger_is_encoded_off_the_tick_thread`, `a_mint_does_not_copy_the_ledger_that_a_snapshot_shares`.

**Cost.** A mint reads three maps for the supply limit instead of one. Each layer still stores the whole ledger, since omitting it would change the format
(`known_issue_a_layer_omits_a_ledger_that_has_not_changed`).

**Later,** a delta came to store [only the changes](../../decisions/tail-changes.md) to a large ledger.
