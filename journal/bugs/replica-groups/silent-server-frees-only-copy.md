# A server that had been silent freed the only copy of its shards

**Found by** an independent model tester of the core under faults.

**How it showed.** With one store down, the other two disks were emptied while a server was paused for 6 s. The server never stopped, but the cluster
stayed `blocked` after its return, and durable payments were lost.

**Cause.** The rollback gave its shards to others. A server freed every shard that a placement took from it, before any new owner had loaded that.

**Fix.** It now undoes such a shard to the generation's base, keeps it until a later snapshot is complete, and reports it (`server/spare_copies.rs`).
If the owner cannot load the shard and no store has it, a second rollback returns it to that server, which writes it again. A server that is being removed is readmitted for that,
and a restore counts its copy.

Delaying the first rollback would not do. The leader may learn of the lost disks only after it, and they can be lost while the new owner loads.

**Tests.** `a_server_that_was_removed_for_its_silence_rewrites_the_only_copy_of_its_shard`, `a_removed_server_rewrites_a_shard_whose_disks_are_lost_after_its_return`,
`a_silent_source_rewrites_the_shard_that_the_target_of_a_handoff_cannot_load`. On real processes, saving resumed 7 s after the pause, in one run.

**Cost.** One field in a server's status. A removed server undoes its journals, and keeps its memory until the next snapshot.
