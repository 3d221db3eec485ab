# A host that started between an edit of `transport.mode` and `down` was cut off

**Found by** the model that fixed [the rolling change](rolling-transport-change.md), which left it open.

**How it showed.** A host that started for the first time, or while no leader answered, used the new value, and could not exchange messages with the running nodes.

**Cause.** Only a start with an earlier record asked for the running value, and it asked only the leader.

**Fix.** The driver of every node but a manager answers a tool's `GetTopology` with its routing. A first start, or one with edited settings, asks up to 16 stores of other hosts, and takes the most common answer.

Counting every running store would be wrong after `down`: one host that missed the edit and started first would undo it for all others. So, except at a first start, a store counts only once it has followed a leader.
Hosts whose files differ when a stopped cluster starts therefore use their files.

**Tests.** `a_host_that_first_starts_after_an_edit_keeps_the_transport_mode_of_the_others`, `a_host_that_restarts_after_an_edit_without_a_leader_keeps_the_transport_mode_of_the_others`.
`a_host_that_missed_an_edit_and_starts_first_does_not_undo_it_for_the_others` guards the exception.

**Cost.** A new reply in the protocol. A host's first start waits 3 s if another host neither answers nor refuses. The `up` after an edit no longer waits 3 s for a leader.
