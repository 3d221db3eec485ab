# `machine safe-to-destroy` approved the only copies of the transfer log

**Found by** an independent model tester.

**How it showed.** The three machines of a group were stopped before their successors had copied the log, and the command approved their destruction. It also approved one of two machines, after which the world never saved again.

**Cause.** A member's copy counted as whole once it had asked every *running* store. And the command required only as many replicas as stores would remain.

**Fix.** The command asks the leader, which [answers for every kind of departure](stop-releases-last-copies.md). A stopped store may have records of any group, so a member that lacks some has no whole copy until that store has answered it. Two replicas are always required. The answer now also covers cold rows, write quorums and broken links.

**Tests.** `the_destruction_of_a_stopped_store_is_unsafe_while_the_others_lack_records`, `the_destruction_of_one_of_two_machines_is_unsafe`.

**Cost.** A new request. A group that has lost records for good makes every stopped store unsafe to destroy, until it is started or removed. A broken link that the check finds makes the leader move that server's shards.
