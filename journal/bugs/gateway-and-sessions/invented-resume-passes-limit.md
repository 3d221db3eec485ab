# An invented `resume` passed `gateway.max_players`

**Found by** a model; it was a known issue without a recorded reporter.

**How it showed.** A new session with the `resume` `1.1.1.1.1` logged in to a full world.

**Cause.** Any `hello` with a `resume` counted as a reconnect.

**Fix.** Each `resume` ends in 64 bits of a BLAKE3 hash of the world's id, the actor and the session. That id is random, is known to every gateway, and is sent to no player.
A `resume` without the right signature still resumes its session, but waits for a grant like a login.

**Rejected.** Asking the actor's server whether it has the session. A rollback can undo a real session's creation, and `full` would then stop that client with unknown outcomes.

**Test.** `only_a_resume_that_this_world_has_issued_to_the_actor_passes_the_limit`.

**Cost.** 17 more bytes in each `resume`.

**Limits.** A real `resume` passes the limit however old it is. Whoever learns the world's id from an operator can sign one.
