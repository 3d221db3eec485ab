# Code structure after the redesign

The redesign left types with several jobs, and words with several meanings. None of it was a fault yet, but each made the next one likely.

| Problem | Choice | Rejected |
|---|---|---|
| A rollback reset 12 of `Executor`'s fields one by one, so a new field survived by default. | The 7 fields that must survive are in `ProcessState`. The rest of the struct is built again. | A struct for the fields that are reset: a new field would still go to the outer one and survive. |
| `Zone` was the games' API and, in 8 more files, the engine's dispatcher. | `Dispatcher` has the engine's methods, and `Zone` wraps it. | Two structs with the same three fields. |
| The manager's planners imported their inputs from `leader.rs`, which calls them. There were smaller cycles between `catalog` and `probation`, and between `recovery` and `reconstruction`. | `observations.rs`, `probation_record.rs` and `generations.rs` hold what both sides need. | |
| `Cluster` was a directory, a parent of processes and a node's `main`. | `ClusterDirectory`, `Processes` and `NodeProcess`. `Cluster` is still large: it has every operation of an operator. | Moving its public methods too, which would break tools for no gain of theirs. |
| "Replica" meant a store's copy, a Raft member and a border copy. "View", "probe" and "host" had three or more meanings each. | The terms in [ARCHITECTURE.md](../../ARCHITECTURE.md#terms). | Renaming `Context::get_host_shard`, which games call. |
| Nothing checked what was public. | `unreachable_pub` in the published crates, and `missing_docs` in all that a studio uses. | `missing_docs` for the roughly 470 other names of `worldcut-core`, which are public only for the driver and the simulator. |

## Two faults found on the way

`a_typo_disables_no_command_or_restart_of_a_running_cluster` failed once, at a load average above 200 on 32 cores, and then passed 41 times.
Its logs showed a server that the supervisor had started during `down`, and that was still running afterwards. `down` found no holder of the
server's lock, and ended the supervisor, whose job it was to kill such a child. Now the node checks the stop marker after it has its lock. The stop
writes the marker before it looks at the lock, so one of the two always sees the other.

A node on a host with little memory for each node failed to start if `prctl(PR_SET_THP_DISABLE)` failed. That call only saves memory, so its
failure is now logged. This was found by reading, and has no test.
