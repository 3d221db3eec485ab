# A client got `history_lost` after it had already resumed on a fork's chosen branch

**Found by** the simulator, in 9 of 1,500 seeds with five disasters, once it had [stopped excusing that](../tests/excuses-outlast-their-faults.md). It was not run on real processes.

**How it showed.** A client got `restored` after the choice, and played on. Its next reconnect or rollback ended with `history_lost`, so every outcome became unknown although the world had lost nothing.

**Cause.** A `resume` has a [record of each `sync` that may have reported a loss](../../decisions/revived-actions.md), and a later record shows that the earlier ones were checked. A `sync` with `restored` added none, and
reset the others' sequence numbers. The next attachment compared them with the new session, and took any of its actions for a revived one.

**Fix.** Such a `sync` adds a record without a loss, if the list has any.

**Test.** `a_client_keeps_its_history_after_the_sync_of_a_forks_choice`.

**Cost.** A restore takes one of the eight records. The format of `resume` is unchanged.
