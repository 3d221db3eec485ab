# Player sessions

## The problem

A client must learn exactly one true outcome for each action, although gateways keep nothing on
disk, any message between nodes can be lost, and a rollback can undo what the client has seen.
The session record is part of the player's object, so a snapshot itself says what had started. What
was left to decide is everything between the socket and that record.

Only the pacing of the gateway's thread was measured in alternatives. The other options below were
rejected by a counterexample, without being built.

## Ordering an actor's connections

A `hello` that is delayed in a paused gateway must not replace the connection that the client has
opened since. The leader issues an ordered ticket for each connection; the question is when.

| Option | Result |
|---|---|
| Request the ticket at `hello` | Wrong. The paused gateway wakes up and gets the higher ticket. |
| Request it when the socket is accepted | Still wrong, which was not obvious at first: the gateway can pause between accepting and requesting, and the client has sent `hello` by then. |
| The client numbers its attempts | Correct within one session, but it needs a new mandatory field, and does not order two devices. |
| Finish the WebSocket handshake only once the ticket has arrived | Chosen. A client cannot send `hello` before its ticket exists, so any connection that it opens later has a higher one. |

It costs one round trip to the leader in each handshake, batched over all waiting sockets, and no
client can connect while there is no leader. The same ticket carries the current epoch, which the
gateway needs anyway to color the connection's actions.

## What `durable` names

The obvious value of `snapshot` is the newest complete snapshot when the notice is sent. But a notice
that is repeated after a reconnect would then name snapshot 25 for an action that is in snapshot 17,
and after a restore to 20 the client would believe it revoked. The notice names the result's own
epoch instead, so "in snapshot `s`" is exactly `snapshot ≤ s`. The price is that this id may have
been superseded before it completed.

The same reasoning splits the unfinished actions at a restore. One that was sent after the client had
seen a later epoch cannot be in the snapshot, because of its color: it is *revoked*. Any other may be,
so it is *unknown*. Calling all of them lost would let a resubmitting client pay twice.

## Repeating requests

Servers drop what they cannot use, and the gateway repeats: go-back-N with a window of 1,024.

- Restarting the timer at every result starves a lost result under steady pipelining. It restarts
  only when the oldest unanswered action is answered.
- A server rejects each of `n` pipelined actions after a migration, so repeating at each `Moved`
  costs `n²`. A rejection only shortens the deadline, which merges them into one repeat.
- A slow action and an unreachable server look the same. From the second timeout on, a repeat
  includes `Attach`, which a reachable server always answers.
- `Detach` is sent once and can be lost, and a restarted gateway never sends it. An update for an
  unknown connection is therefore answered with `Detach`. The players of a gateway that never
  returns still count as online, until they log in again or the world rolls back.

## Detecting a useless gateway

The first SDK reset its silence timer at every frame. The benchmark's `partition-machine` scenario
showed that this is wrong: a gateway that is cut off together with a server keeps sending results and
updates, and its clients stayed until the partition healed. Only `sync`, `durable` and `pong` count
now, since each needs the leader.

The first gateway dropped pings once the leader had been silent for the failure timeout, and leaving
it took 3 to 4 s. A shorter threshold alone would have made every election drop a ping and move its
client. Pings now wait for a leader from 400 ms of silence on, so the client's own timeout decides.
The gateway counts that silence in its own heartbeats and not by the clock, or it would blame the
leader after each of its own pauses.

## Floods

A rate limit that answers `overloaded` would turn a legitimate burst into lost actions. The gateway
instead reads such a socket more slowly, and TCP makes the client wait. `overloaded` remains for the
limits on memory.

## The cost of an action

With 250 servers on one machine, the main threads of the 32 gateways took 2.7 cores for 80,000
actions a second. Each gateway sees only 2,500 actions a second, so nearly every frame had its own
wake-up. The thread now sleeps between passes, 4 µs for each connection and at most 5 ms.

`local-250` cut to 4 gateways, 32 servers, 5,000 players and 10,000 actions a second, without
simulation messages or payload writes; three alternating runs on a shared 32-core machine whose load
average was 57 to 106:

| `gateway.max_linger_us` | CPU of the main thread, µs an action | Wake-ups a second | Cores of the cluster | Result p50, ms | Durable p99, ms |
|---|---|---|---|---|---|
| 0 | 95, 89, 101 | 1,765, 1,596, 1,805 | 4.17, 3.97, 4.27 | 16, 17, 15 | 144, 150, 140 |
| 5,000 | 65, 64, 68 | 221, 230, 220 | 3.65, 3.65, 3.86 | 23, 22, 23 | 144, 147, 146 |

That is 31% less CPU for 7 ms more on the provisional result. An earlier series at load averages of
115 to 290 gave 62, 72, 92 against 53, 67, 75: a starved thread batches by itself. The absolute
figures are two to three times those of the full run; the cause was not isolated.

That rule also paced gateways with 320 clients, where a pass has less than one action. On `peer-slice`, one run each,
pacing took the result's p50 from 1.35 to 3.12 ms and the gateways from 0.46 to 0.47 cores: all cost and no gain. It was
the regression against `v0.1.0`. Pacing now starts at 500 clients.

After the change 57% of the thread's time is in the kernel: one read and two writes for each action,
and on loopback a write also pays for the receiver's TCP processing. No function in user space is
above 4%. The next real gain would be to hold `result` back and write it with `durable`, which saves
one system call in three and removes the point of a provisional result, so it was not built.

## What the conformance suite found

Killing a node at a random moment gives each action a random outcome, and a test that accepts any.
The suite pauses all stores first: actions get results, none can become durable, and the expected
outcome is exact.

- The first version killed the same server in each test. A restarted server has no shards, so from
  the second test on there was no rollback, and the test timed out. It kills the largest server now.
- .NET Standard's only JSON parser loads `null` as an empty string, which its writer then rejects.
  The C# client stopped whenever a value contained one.
- About one `worldcut status` in a few thousand died of SIGABRT. `exit` ran the TLS library's
  destructor while another thread was in a handshake. The command line now ends with `_exit`, after
  which 10,000 calls in a row succeeded.
