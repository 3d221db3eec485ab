# `repair` failed after it was applied, and `repair` and `migrate` disturbed services

**Found by** independent model testers of the operator's tools, the SDKs, the game API and the suspects in a model's design review.

**How it showed.** Concurrent repairs exited with 1 after they had minted, as did every repair with the five-minute interval. A back-end service on a zone's object
got `replaced`, or `session_expired` after eight commands.

**Cause.** Each command was a client of a random zone's object, which has one connection and eight sessions. It asked for no snapshot.

**Fix.** The tool sends the action straight to a zone's server, under a random id (`admin/action.rs`). The zone object records it in an action row that belongs
to no session (`world/session/commands.rs`), so a repeat finds it, and a rollback undoes it with its effect. The tool then asks for a snapshot, and repeats everything
if that is of another generation. A zone keeps 256 results. It also keeps the newest evicted epoch, and refuses a command that is old enough to have been evicted.

The design review proposed to try another zone if one has an open connection. That fails when every zone has a service, and when a service connects during the command.

**Tests.** `concurrent_repairs_are_applied_once_between_periodic_snapshots_and_disturb_no_service`,
`a_command_has_one_effect_across_repeats_a_rollback_and_the_eviction_of_its_result`.

**Cost.** One snapshot for each command, and one new message between tools and servers. The commands need an operator's certificate, and a path to the servers instead of a gateway.
