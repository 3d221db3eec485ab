# The benchmark took a complete snapshot for incomplete

**Found by** a model that ran all 149 fault scenarios on a busy machine.

**How it showed.** `restore-then-kill` was invalid: "generation 2 has base 389, which never completed".

**Cause.** The kill overtook the restore. Generation 2 started from snapshot 389, and 51 ms later generation 3 from the restored snapshot 223.
The benchmark polls the status every 200 ms, and compared each new rollback's base with `newest_complete_snapshot`, which a restore lowers to its own base.

**Fix.** That comparison is left out for a rollback that a later one with a lower base has replaced. Its base must still be among the recently completed snapshots.

**Test.** `a_later_restore_does_not_make_a_base_incomplete`, which also requires a violation for three wrong bases.

**Cost.** None.
