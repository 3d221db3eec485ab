# A store with unread files counted as a witness in `manager recover`

**Found by** an independent model tester of stores and recovery after damage.

**How it showed.** One store was down, and another had started with a read error in its log or in `pins`. A plain recovery exited with 0 without
durable payments and a named snapshot. With a flipped bit in `pins`, it continued that store's branch of a fork, and gave up the running one.

**Cause.** Any store with an inventory proved that it had nothing newer. One without a placement was assigned to a history by its epoch alone,
so an epoch of a sibling history became the newest snapshot of the running one. The record of a restore, which is in `pins`, could be lost in the same way.

**Fix.** A store that reports a `read_error` still supplies its layers, but counts as silent in the proof. A store without a placement whose epoch
is over 2²⁰ above all that is known becomes a branch of its own, so an operator chooses.

**Tests.** `a_store_that_could_not_read_a_file_proves_nothing`, `a_store_without_a_placement_and_far_ahead_has_another_history`.

**Cost.** The command refuses in more cases. The guessed branch is taken for a sibling of the newest history.

**A forgotten restore.** If that branch began with a restore and an operator chose it, the lineage lacked the restore, and a leftover `up --restore` ran again. No other copy
of that record exists. Ignoring the option would skip a restore that never ran. So the leader now recognizes a guessed history in the lineage, and refuses `up --restore` of an
earlier snapshot with the reason; `snapshot restore` works. The tests are `a_restore_does_not_run_again_after_the_loss_of_its_record` and
`a_lineage_shows_that_its_witnesses_had_damaged_pins`. The cost is that `up` fails until the option is removed.
