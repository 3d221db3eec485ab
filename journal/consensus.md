# Consensus and the restart rule

## Problem

The catalog must survive any one manager's loss, including one that returns with an old disk and does not
know it. Raft assumes honest disks. Neither Rust library has a setting that withholds a vote, and both
misbehave when a follower has lost entries: `raft` panics in `commit_to` on the next heartbeat.

## Library

`raft` 0.7 was chosen over `openraft` because it is sans-IO, so the simulator runs the real thing. The cost
is an old `protobuf` and the Ready loop. Its only randomness is the election timeout, which the replica
overwrites before every tick.

## The restart rule

| Option | Verdict |
|---|---|
| Run Raft, and filter votes and acknowledgements until caught up | Not built. The leader ignores a rejection below its matched index, so it never resends the lost entries; that needs surgery on its progress table. A cold start has no leader to catch up from, and would need a second mechanism. |
| Rejoin under a new Raft id | Not built. It needs a quorum to commit the change, so no cold start, and every restart would be a membership change. |
| Stay out of Raft, and copy a peer's whole state | **Chosen.** The library never sees a regressed log. |

Copying is cheap because the state is small: a placement is 9 KB at 250 servers and 44 KB at 1,000, and the
log is compacted at 128 KiB. One mechanism then covers an empty, stale, torn and corrupt log, and a failing
disk too: a write error sends the replica back to the restarted state.

With five voters a majority of replies is not enough. The leader may hold an acknowledgement from before
the restart, and commit that entry later with one more. So the replies must include the leader.

That still left one case. With five voters, a manager that loses its disk could vote again in a term whose
only other participant is a paused candidate that did not reply. It was first accepted as a known limit; a test
then produced two leaders of one term. With three voters every peer must reply, so it cannot happen.

| Option | Verdict |
|---|---|
| Wait for every peer's reply | Not built. One dead and one restarted manager would block five voters as they do three. |
| Let votes expire, and make a restart wait that long | Not built. Safety would depend on clocks, and an election on slow disks takes seconds. |
| Votes carry the restarts that each voter has seen | Not built. That set must itself survive restarts, and needs a bound. |
| The candidate waits for a majority of votes, then asks each voter again, and counts only those that remember | **Chosen.** One more round trip and no write, with five voters only. |

A voter that confirms does so when a majority has the term, so its later restart hears the term from one of
them. The argument assumes that only one voter loses its disk during one election.

## Other decisions

- **One proposal at a time.** Each is computed from the exact catalog that it applies to, so changes are plain
  assignments, and rules such as "pin only the newest snapshot" hold by construction. A completion may wait
  for one earlier commit, and only the newest audited snapshot is proposed. Pipelining was not tried.
- **Entries apply at the commit index.** The library waits for the local disk as well, which would put the
  leader's slow disk on every action's path. With 500 ms added to the leader's `fsync`, the next `durable`
  came after 88 ms.
- **Demote, then promote.** Promoting the standby first gives four voters with one dead, where any restart
  blocks. Two live voters survive a restart of either.
- **Tickets use ReadIndex**, since a deposed leader's ticket would carry an old epoch.

## What went wrong

- Followers that had never campaigned all had the same election timeout, so the first silent failover split
  the vote and took 950 ms in lockstep. The first campaign is now staggered by rank, and later ones are random.
- A manager elected with its own demotion in its log led on, and then panicked. The simulator found it.
- `manager recover` from the stores' knowledge alone resumed one snapshot before the last one of a clean
  `down`: a store records a completion with its next write, and there was none. `down` now takes one more
  snapshot, and three stores hear of each completion at once.
- `manager recover` forgot the snapshots that only the lost managers had retained, so the stores deleted them,
  named ones included; and it pinned released ones that no store had any more. Each store now saves the pins of
  its newest placement. Names would have to be in every placement, so they are still lost.
- The command refused to run in the one state whose message recommends it: a quorum whose catalog is stale.

## Measured

One run, before the staggering: `small.toml` at 1,000 simulation messages/s with ten faults of the leader in
64 s, a development build, on a 32-core machine that other work overloaded. It was valid, with no rollback.

| Fault of the leader | Until `durable` resumed |
|---|---|
| Kill, twice; and with a wiped, stale or corrupt disk | 43 to 119 ms |
| Pause; partition | 435 ms; 434 ms |
| Full disk | 482 ms |
| Power loss | 646 ms |

A kill is fast because a follower pings a late leader, and campaigns when the connection is refused. With
about 700 runnable threads on that machine, the managers got 0.01 core each and kept re-electing. Nothing
here adapts to that.
