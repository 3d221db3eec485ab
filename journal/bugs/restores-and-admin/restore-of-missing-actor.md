# A restore gave no notice if it removed the actor

**Found by** an independent model tester of the clients.

**How it showed.** A new player paid durably, and a restore went back to before the sign-up. The client got only `unauthorized`, and its SDK still said durable.

**Cause.** Only an existing actor compared the client's `resume` with the lineage.

**Fix.** The gateway does that before it refuses a missing actor, and sends a `sync` with `restored`, or `history_lost`. Clients need no change for the `sync`.

**Tests.** `the_notice_of_a_restore_precedes_the_refusal_of_a_missing_actor`, `a_missing_actor_may_have_been_lost_in_a_cold_start_from_old_disks`.

**Cost.** Without the actor's rows, a cold start from old disks looks like any other. A client that returns after one to a destroyed actor without a tombstone
therefore gets `restored` with the last snapshot before the start, which takes back nothing that the world has.
