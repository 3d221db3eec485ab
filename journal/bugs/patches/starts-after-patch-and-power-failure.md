# Three starts went wrong around a live patch

**Found by** independent model testers of the operator's tools.

| How it showed | Cause | Fix |
|---|---|---|
| After a patch and a power failure, `up --no-wait` with the old binary left the servers refused. The one machine whose `up` waited got every shard. | Only the wait of `up` restarted refused servers from the patch's other executable. | If the directory has a record of a patch, the supervisor of such an `up` does that until the world runs. The leader's wait for missing owners starts again at each server that joins. |
| `up` with a new engine restarted the servers from the old executable, and reported that no server was up. | That executable cannot talk to the new managers. | The record names its engine, and `up` ignores that of another. It then reports the refusal, which says to run `down` and `up`. |
| `patch prepare` hung for two minutes if `up` was still waiting. | At the end of its wait, `up` started every node that was not running from its own binary, also a standby between the stop and the start of `patch prepare`. | `up` then starts only nodes that have never run from its directory. Any other command can cause the same race, so `patch prepare` also replaces a standby again that reports another build for 5 s. |

**Rejected.** Starting each server from the executable that last ran it needs no leader. But only the leader knows whether a `down` has allowed another build, so that could run a build that the operator is replacing.

**Tests.** `the_supervisor_of_an_up_that_does_not_wait_restarts_refused_servers`, `up_restarts_no_server_from_the_executable_of_another_engine`, `a_preparation_replaces_a_standby_that_another_command_has_started_from_the_old_build`.

**Cost.** After a live patch, the supervisors of `--no-wait` poll the leader until the world runs, at the rate of a waiting `up`. `run/patch-executables.json` has a new format, which an earlier engine ignores with a warning.

**Limit.** `up --no-wait` beside a foreground `up` of the same machine keeps that supervisor, which replaces refused servers only until the world first runs.
