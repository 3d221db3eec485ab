# The supervisor owns the processes, and SIGTERM drains

## Problem

Commands, nodes and supervisors all spawned and killed processes, and coordinated through four kinds of files. A full disk could
not record a stop, and a paused `machine restart` killed a server after its lease had ended. The simulator ran none of it.
SIGTERM killed the nodes at once, so every reboot rolled the world back.

## Process ownership

| Question | Options | Choice |
|---|---|---|
| Socket | A file in `run/` needs an inode. An abstract address is invisible from another network namespace, where the checker runs `node stop`. | The abstract one, and also the file on real hosts. |
| Stopped nodes | Markers, or memory. | Memory: every `up` removed the markers anyway. |
| A paused restart | Run the whole procedure in the supervisor, or give each kill a deadline. | The deadline, on the supervisor's clock. The supervisor may be of an older build than the patch. A pause of the supervisor itself between that check and the kill remains uncovered, since a signal carries no condition: `known_issue_a_supervisor_that_is_paused_just_before_a_kill_causes_no_rollback`. |

Wrong guesses:

- That a node's parent does not matter. `strace -f worldcut node start` no longer reached the node. Under `--no-restart`, `node start` now replaces the supervisor by its own child.
- That stop markers had one reader. They also ended a node's last valid configuration; the supervisor now removes that record.
- That `SO_PEERCRED` always has a pid. It is 0 across PID namespaces.

## SIGTERM

Each supervisor could have drained its own servers with the requests of `machine restart`. That cannot see that three of five voters are
leaving, and a machine's certificate may not suspend other gateways for a final snapshot. So the leader decides, from marks in the catalog.
Neither alternative was built.

- A mark ends when the machine reports another process, so a cold start needs no request. It also expires after 10 s without a repeat, in case the supervisor was killed.
- A machine that a quorum needs waits until its deadline, although it has no shard. Signals that reach all machines seconds apart then still find a leader for the final snapshot.
- Voters are demoted down to two, and the leader last.

## Procedures

`down`, drain, restart, removal and replacement are sequences with timeouts. Explicit state enums would have hidden their order, so they
are `async` functions over a trait of effects. The simulator polls them every 5 ms without a runtime. It does not model the timeouts of
requests to the leader, certificates or executables.
