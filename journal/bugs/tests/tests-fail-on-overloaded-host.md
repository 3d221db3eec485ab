# Tests fail on an overloaded host (partly open)

**Problem.** `.ci/run` ran 32 command-line tests at once on 32 cores, beside three other suites and clippy. An idle test cluster takes 0.75 of a core and
completes 62 snapshots a second, so those tests alone saturated the host. Commands and nodes then met the engine's own timeouts.

**Method.** Whole suites ran beside builds and other clusters, at load averages of 100 to 450. Single tests were repeated with a preloaded library that delays `fsync` or
`epoll_wait`. Those delays reproduced two failures that plain repeats did not.

| Command-line suite | Load average | Failures of about 290 |
|---|---|---|
| 32 threads | 420 | 7 |
| 14 threads, and up to 60 ms more for each `fsync` | 75 to 130 | 0 |
| 11 threads, in `.ci/run` | 220 to 260 | 2 |
| 11 threads | up to 450 | 3 |

**Fix.** `.ci/run` finishes clippy and rustdoc first, runs one test for every three cores, and at most three suites on 32 cores. No timeout has changed.
A temporary directory in memory would also remove the disk's stalls, but no process test would then use a real file system.

## Races that are removed

| Test | How it showed | Cause | Fix |
|---|---|---|---|
| `assets_are_destroyed_and_moved_out_of_escrow` | The escrow was empty. | Its offer expires after 30 s. | It quarantines the expiry. It then passed with a stall of 33 s. |
| `a_push_is_incremental_and_resumes_and_damage_is_found` | A layer of 277 bytes was pushed again with 54. | Probably a merge: 13 empty deltas take 287 bytes. A stall of 25 s did not reproduce it. | The upload must equal the new file of the missing layer, and add no other. |
| A stalled C# callback | The client left its connection. | The scripted gateway answered no ping while it waited for the test's thread. Not reproduced. | It answers them. |
| The checker's `abort_in_request` | A quarantine preceded its server's exit by over 2.5 s. | The `status` that found the exit took 2.5 s itself. | An exit's time is the start of the poll before the one that finds it. |
| The checker's `check_snapshot_commands` | `snapshot verify` refused an id that `status` had shown as the newest. | `status` pins nothing, and the test reached that command 11 s later, as the third. | The export and the verification start first, and together. They must still end within 10 s. |
| Any test | A manager's port was in use. | A cluster with another `TMPDIR` had its own registry of ports. | The registry is in `/tmp` wherever that is writable: `a_cluster_with_its_own_tmpdir_reserves_its_ports_in_the_shared_registry`. |

## Failures that needed the overload, and remain possible

| Test | How it showed | Cause |
|---|---|---|
| Two tests of `patch activate` | The final snapshot was not checked within 4 s. | Writes took over 2 s. They pass with stalls of 1.5 s. That limit is the engine's. |
| `a_push_during_a_restore_reports_no_fork` | The restore did not start. | Not traced. The leader changed every 10 s. The test now shows the command's error. |
| Both variants of the demo's page with TLS | The 600 bots did not log in within 120 s. | A gateway got 2.5% of a core, and bots abandoned their handshakes. A P-256 key did not help. |
| Firefox: "each open offer has a button…" | A character was not drawn at its new position within 60 s. | Not traced. The test awaits only the move's provisional result, which a rollback would undo. A failed test now prints the rollbacks. |
| "a click selects the nearest character…" | A character that had returned was not drawn. | Not traced. The new tab gets another character if the closed one still holds its lock, which the test now reports at once. |

At load averages of 70 to 100, one run each of the dashboard's suite and of the play page's two TLS variants showed none of these.

**`a_killed_benchmark_leaves_no_process_and_no_directory`** failed in one whole run, and then in 12 of 114 parallel ones. The test's own open `Cluster` rewrote `trust-copy.json` while the benchmark's cleaner removed the directory.
It now closes that first, with the same assertions and limits.

**`test_a_killed_server_undoes_provisional_results`** once got no result in 60 s. The leader's log shows why: a move of four shards, after the previous case's kill, reached its last cut just as this case paused every store.
The moved shards then rightly waited for a snapshot. The cluster of `test_sdks.py` now runs without the balancer, and `pause_snapshots` waits until no refill is due, since those happen even so. The cases' faults, assertions and limits are the same.
