# A push exited with 0 over silent corruption in a large copy

**Found by.** The model that wrote the backups, as a documented limit.

**How it showed.** Corruption that changes no metadata was found only in the shards that a push or prune read within 10 s, so a
prune could delete the last restorable copy.

**Cause.** The default limit on the scrub.

**Fix.** The scrub reads the whole newest copy unless `--scrub-seconds` is given. Nothing cheaper is sound: only a read shows such
corruption, and a cursor across pushes would only bound the delay.

**Test.** `only_an_explicit_option_limits_the_scrub`, and `a_damaged_layer_stops_prune_until_a_push_has_replaced_its_chain` for
the scrub itself.

**Cost.** Each push, and each prune that deletes a snapshot, downloads as much as a restore, up to about twice the world. That was
not timed on a large world. `--scrub-seconds 10` gives the old cost and the old risk.
