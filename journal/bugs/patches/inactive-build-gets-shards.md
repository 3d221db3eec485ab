# A build that was only prepared, or had been replaced, got shards

**Found by** an independent model tester of the operator's tools, in five ways. Each needs a patch that keeps the stored types.

| How it showed | Cause | Fix |
|---|---|---|
| With a patch prepared, one machine ran `up` with the new binary. Two builds then shared the world, also after `patch abort`. | The leader refused only other types and replaced builds. | Until the activation, a server joins only with the members' side of the patch. Without members the old build wins, unless no server has it. An abort lists the patch's build as replaced. |
| `server add` started the prepared build, in every second patch. | The supervisor gives a new node the executable of the machine's first server, which may be a standby. | The same rule. [The supervisor](added-server-old-binary.md), and the command for a local machine, take a member's executable. |
| Four peak servers had missed a patch, and were refused. `snapshot restore` gave them shards. | A restore opens the type lock, and most live servers could then bring a replaced build back. | They can only if no surviving member has another build. |
| After `down`, or after SIGTERM to the patched machines, the only live server had the replaced build. It got the world, and later shared it. | One live server was a majority. | Absent members count against it. A build that returns replaces the others. |

I first wanted to list the prepared build as replaced at once. But after a patch of only parameters, every restarted server has the new ones, so a power failure would have blocked the world.

A second tester broke my first version in six ways:

- It ignored absent members for 10 `T`, but the start waits that long only if *over* half are missing. So half of the servers could undo a patch.
- After those 10 `T`, `up` restarted an early server from the patch's executable, which reversed a staggered undo. The status now calls no server refused until the build is decided.
- Machines that stop in turn leave the members, so two refused servers outvoted the last one. Every server that has run under the leader now counts. A third tester restarted the managers in between, so most members must have the build too.
- A crash of all members gave the world to one refused server with the prepared build. That build now needs a majority too.
- An abort listed the build only if a refused server was up at that moment, and `up` replaces those within a second.
- After an aborted patch of parameters, every restarted server was refused. An abort no longer lists a program with the members' executable. A third tester found that this must include members that have restarted, and a fourth that a leader who has heard none must list nothing.
- That left a patch of code unlisted after such an abort, also if the only member that had reported had started with the new code. Both builds could then join. The patch now records its executable
  when a server first reports that beside the members, and an abort lists both unless a member is running it. A fifth tester had shown that the executable could otherwise join with reverted parameters, and a sixth that it could while the patch was prepared. The old rule remains for a patch whose standbys never started.

**Tests.** `the_executable_of_a_prepared_patch_does_not_join_with_other_parameters`, `an_abort_during_a_cold_start_refuses_the_code_of_the_patch`, `a_blocked_undo_names_the_absent_members`, `an_abort_during_a_cold_start_does_not_refuse_the_edited_parameters`, `the_build_of_an_aborted_patch_does_not_join_later`, `servers_that_have_stopped_in_turn_count_against_a_replaced_build`, `a_crash_of_all_members_gives_no_shard_to_one_server_with_the_prepared_build`, `a_server_with_the_parameters_of_an_aborted_patch_joins`, `after_a_shutdown_a_replaced_build_returns_only_on_most_servers_and_then_alone`, `the_build_of_a_prepared_patch_joins_no_running_world_even_after_an_abort`, `a_cold_start_with_a_prepared_patch_runs_one_build`, `an_open_lock_readmits_no_replaced_build_beside_a_member_with_another` and
`server_add_with_the_prepared_binary_starts_the_active_build`.

**Cost.** After SIGTERM to each machine in turn, an undo needs the machine that stopped last, which `status` names. `known_issue_most_servers_undo_a_patch_without_the_last_member` shows that. While a patch of parameters is prepared, a server that restarts with the new ones stays out until the activation. The leader scans the servers twice more in each step of a patch.
