# Two concurrent removals of machines stopped all saving

**Found by** an independent model tester of the managers.

**How it showed.** Neither command returned, and no snapshot completed. With two machines lost, one `machine replace` also canceled another.

**Cause.** Each request replaced the other's target topology in the next Raft entry, and requests are proposed before completions.

**Fix.** A change is recorded under its request's key, so it is proposed once. It is added to the removals in progress, and checked together with them. A queue was not
chosen: a removal may wait for the machine that a later request adds.

**Tests.** `concurrent_removals_and_an_addition_all_finish_while_snapshots_complete`, `a_removal_is_checked_together_with_those_in_progress`.

**Cost.** A later change no longer cancels a removal. The catalog's `Operation` has a new variant, so an earlier release cannot read a catalog that has removed a machine.
