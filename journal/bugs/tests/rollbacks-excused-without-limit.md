# The simulator excused any number of rollbacks after one fault

**Found by** an independent model reviewer, who read the checks.

**Cause.** A stopped server, or a noisy network with a short failure timeout, explained every rollback until the cluster had recovered.

**Fix.** Each fault explains one rollback for each server that it affects, and such a network one more. One for each fault would be wrong: two servers that restart within 50 ms
are noticed separately. Rollbacks for a rewrite do not count, since they follow from faults of the stores.

**What it showed.** One of about 3,300 seeds, 4223, exceeded that. A store restarted with a corrupt `recovery` file before the world's first snapshot, and took no write for 30 s.
The other two reported each layer as incomplete, and the leader banned the two healthy servers in turn, five times.

A server writes one base at a time, and each waits 3 s for a silent store (`drop_failed_uploads`). Meanwhile the deltas of its other shards have no base. The leader excuses that
while most servers stall, but after a crash one server has every shard, and is banned before it has finished.

A rewrite now remembers a store that has delayed a base by 3 s, and leaves it out of each later base as soon as a quorum has that. Any answer of the store, or the end of the rewrite, ends this.
Such a store may have to copy one base more. `a_silent_store_causes_no_rollback_during_the_creation` was the expected failure, and passes. The first wait remains, so rollbacks to snapshot 0 still do not count. They undo no action.

**Test.** `a_fault_explains_one_rollback_for_each_of_its_servers`, and every random schedule.

**Cost.** None.
