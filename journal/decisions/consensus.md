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
| The candidate waits for a majority of votes, then asks each voter again, and counts only those that remember | **Chosen.** One more round trip and no write, from four voters up. |

A voter that confirms does so when a majority has the term, so its later restart hears the term from one of
them. The argument assumes that only one voter loses its disk during one election.

## Restarting without a voter

At `0d98a56` a restarted manager needed the leader or every voter, and the default was three voters. That was safe, but two
ordinary failures blocked the world until `manager recover`: a machine's loss with a crash of the leader a second later,
and a site power failure from which one manager's machine did not return.

| Option | Verdict |
|---|---|
| Start cold from a majority | Not built. It shares one voter with the majority that committed an entry, and that one may have the stale disk. |
| Let the stores vouch for a majority's catalog | Not built. They learn of a completion after clients may have, and never of some entries. |
| `n - majority + 2` replies | Shares two voters with any majority, but is not enough. A paused leader holds the stale voter's forgotten acknowledgement, and commits with one more. It remains as the defect `SkipTermFence`, with which the simulator loses a committed rollback. |
| The same, after that many have synced a higher term | **Chosen.** One write on each voter, and only when a voter is missing and no leader replies. |

The fence has no timer. A reply says whether its sender hears a leader, and while one does, the restarted manager waits.
So a manager that merely cannot reach the leader deposes nobody.

Two cases use less than the rule allows. An empty log's voters are only a guess from the topology, so it needs all of them.
An empty disk is known to be stale, so a second one does not count toward the quorum.

### How many voters

| Machines | Option | Verdict |
|---|---|---|
| 4 | Three voters and a standby | A restart needs all three, so both failures above still block. |
| 4 | Four voters | **Chosen.** Both resume. A commit needs three disks, and a partition into two and two blocks both sides, where one side used to continue. |
| 5 or more | Five voters | **Chosen.** |

With three machines, one lost and a cold start, two disks remain and either may be stale. That still needs `manager recover`.

Demotion down to three has a price, which seed 49 of the first 400 with `--machine-losses` showed. A partition had two of five
voters demoted, one of the other three was destroyed, and the site lost power. Four managers returned and stayed blocked, although five
unchanged voters would have resumed. Stopping at four would instead block a running world at its next loss. The rule stays, and
the simulator now starts its random faults at the loss instead of before it.

### Replenishing standbys

| Option | Verdict |
|---|---|
| A manager on every machine | Not built. 250 idle processes and listeners, and an existing world would still need them added. |
| Each supervisor polls `status` and volunteers | Not built. Every host would poll the leader, and the simulator would not run the rule. |
| The leader adds one to the placement's topology | **Chosen.** Only the choice of ports is outside the state machine. |

It reacts to a lost machine, not to a lost manager. Otherwise a manager that cannot start, such as one without its
TLS key, would be added to one machine after another.

### When the old voters stop mattering

The checkpoint that drops the old voters used to be taken at the membership change itself. `raft` applies a change only once
it is committed, so a candidate that has not heard of the commit can still win among the old voters. Three of five old voters share only
one with three of four new ones. That did no harm while a restart needed every voter. The checkpoint now follows the next
committed proposal, which such a candidate lacks. This came from reasoning; no seed has shown it.

The [blocked cold starts](../bugs/consensus/cold-start-blocked-by-voters.md) and the [second lost disk in an election](../bugs/consensus/election-two-lost-disks.md) were taken up later.

## Other decisions

- **One proposal at a time.** Each is computed from the exact catalog that it applies to, so changes are plain
  assignments, and rules such as "pin only the newest snapshot" hold by construction. A completion may wait
  for one earlier commit, and only the newest audited snapshot is proposed. Pipelining was not tried.
- **Entries apply at the commit index.** The library waits for the local disk as well, which would put the
  leader's slow disk on every action's path. With 500 ms added to the leader's `fsync`, the next `durable`
  came after 88 ms.
- **Demote, then promote.** A dead voter uses up the one absence that a restart tolerates, so it goes first.
  Two live voters survive a restart of either.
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

### Machine losses

One run each of real processes on one overloaded host, in a development build, with players paying. None lost a durable payment.

| Run | Result |
|---|---|
| 6 machines lose power; the leader's stays down | Durable again 2.6 s after `up` |
| The same with 4 machines, and one voter's disk stale | 3.4 s |
| 8 machines lose the leader's, five times, and then start cold | 5, 5, 5, 4 and 3 voters, about 2 s after each loss; 2.3 s |
| A world of `0d98a56` on 6 machines | Five voters after about 3 s, with no rollback |

The first attempt at the last two failed: after `up --no-restart` no supervisor started the added manager. Its machine's store now does.

Of seeds 0 to 1,499 with `--machine-losses`, 1068 and 1366 fail `Liveness`. In both the cluster is running, `server.max_queue_bytes`
is 1,000, and a player's backlog drains at about four actions a second, which outlasts the 60 s timeout. That rate was not traced.

## When a vote moves

| Event | Response |
|---|---|
| A voter is silent for `T` | It becomes a standby, and another standby takes its vote. Without one it is demoted all the same: the third of three after 3 `T`, and the fourth after 15 `T` if another manager fell silent with it. Two always remain. |
| There are too few voters | A standby that has caught up is promoted: the one that shares its machine, and then its rack, with the fewest voters. By default a machine gets a second vote only if fewer than three would vote otherwise. |
| A standby would share less than a voter does, or a voter's machine is stopping or drained | The standby is promoted, and then that voter is demoted. Without a standby, a stopping voter is demoted if two others remain, and drained ones until they are a minority or three vote. |
| A manager's machine is down for 5 `T`, too few machines have one, or another would spread the voters over more racks | A manager is added on a healthy machine that has none, in a rack with the fewest. It gets that host's next two ports, and starts by itself. |

Followers replace a silent leader after about 0.45 s. From the third election in quick succession on, each one
doubles that wait, up to 3.6 s, and each 10 s without one halves it. An overloaded cluster then keeps its leader.

A manager cannot tell that its disk is old. So after every start it stays out of Raft until it has copied the most
complete log of a *restart quorum*: 2 of 2, 3 of 3, 3 of 4, or 4 of 5 voters, itself included. That tolerates one stale disk among them.
If a voter is missing and no leader replies, they first write a higher term, so that a partitioned leader can commit nothing more.
`status` says whom a manager waits for. An empty, stale, torn or corrupt log needs no operator, and neither does one whose reads fail for 5 s. A manager
whose write fails, or takes 10 s, leaves the quorum and joins again in the same way once its disk works.
