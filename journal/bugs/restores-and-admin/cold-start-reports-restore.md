# A cold start was reported as a restore to the client of a destroyed actor

**Found by** an independent model tester of the clients.

**How it shows.** A client has a durable action and disconnects, and another session destroys its actor. After `down` and `up`, the client gets `restored` before `unauthorized`.
The snapshot is the last one before the start, so the notice takes back no durable action.

**Cause.** The session's rows are gone with the actor, and `hello` does not say in which snapshot its actions became durable.
The gateway therefore has the same input as after a start from old disks that lost the action.

**Why it is open.** Omitting the notice would hide that loss. A fix needs a new field in `hello` and in all four SDKs, which was not tried for lack of time.

**Test.** `known_issue_a_missing_actor_gets_no_notice_after_a_cold_start_from_current_disks`.

**Later.** `durable_epoch` in `hello` [ended it](../gateway-and-sessions/eviction-hides-lost-actions.md).
