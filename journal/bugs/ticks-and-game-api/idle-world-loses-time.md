# An idle world lost its time

**Found by** an independent model tester of the game API.

**How it showed.** After 15 idle seconds and a kill of all nodes, the tick had advanced by 11 instead of 300, so every timer was late by the idle time.
The loss of one server did the same. `down` did not, since it takes a snapshot.

**Cause.** Only snapshots saved the tick, and an idle world takes none.

**Fix.** While the newest snapshot has every server's changes, the leader commits the tick that all shards have finished, once a second.
A generation that starts from that snapshot starts there. A snapshot each second would have kept every store writing and compacting.

**Test.** `an_idle_world_keeps_its_time_in_a_rollback_and_a_power_loss`.

**Cost.** One entry in each manager's log per idle second, and a field in a status and a directive. About a second can still be lost.
A restore, also from a backup, returns to its snapshot's own tick.
