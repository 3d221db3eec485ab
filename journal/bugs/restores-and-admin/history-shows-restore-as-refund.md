# `snapshot history` showed a restore as a refund, and took item ids

**Cause.** It compared each retained snapshot with the one of the next lower id. After a restore that one is on an abandoned branch, so a revoked payment appeared as a debit and an equal credit.
Objects and items also had separate counters from the same offset, so most item ids named some object too.

**Fix.** Each snapshot is compared with its nearest retained ancestor, and those that the present does not descend from are marked. `diff` and `ledger --since` warn across a restore.
New item ids start half a generation's stride above the object ids. Items of earlier releases keep their ids, so the output names the object's kind.
Refusing every number that is also an item's id was rejected: it takes a scan of the world, and would refuse nearly every object of an existing world.

**Test.** `a_history_marks_a_revoked_payment_and_shows_no_refund`.
