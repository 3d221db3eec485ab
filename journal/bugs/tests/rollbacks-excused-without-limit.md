# The simulator excused any number of rollbacks after one fault

**Found by** an independent model reviewer, who read the checks.

**Cause.** A stopped server, or a noisy network with a short failure timeout, explained every rollback until the cluster had recovered.

**Fix.** Each fault explains one rollback for each server that it affects, and such a network one more. One for each fault would be wrong: two servers that restart within 50 ms
are noticed separately. Rollbacks for a rewrite do not count, since they follow from faults of the stores.

**What it showed (open).** One of about 3,300 seeds, 4223, exceeded that. A store restarted with a corrupt `recovery` file before the world's first snapshot, and took no write for 30 s.
The other two reported each layer as incomplete, and the leader banned the two healthy servers in turn, five times. A failing disk at the same moment does not do that, and the cause
is not traced. Until it is, rollbacks to snapshot 0 do not count. They undo no durable action.

**Test.** `a_fault_explains_one_rollback_for_each_of_its_servers`, and every random schedule.

**Cost.** None.
