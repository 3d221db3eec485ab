# Rate and time limits apply to an actor, on its server

## The problem

`gateway.max_frames_per_s` and the [scheduler's](scheduler.md) fair share were both per connection. A model tester reconnected in a loop, got a new burst of 256 frames
each time, and turned a limit of 20 frames a second into 4,600 actions. The scheduler also gave all idle time to whoever had a backlog, so one player's slow actions kept a server fully busy.

## Options

| Option | Verdict |
|---|---|
| A bucket for each actor in the gateway | Not built. A client would get one for each gateway. |
| Buckets in the leader, which issues every ticket | Not built. It learns of a connection before its actor, and sees no actions. |
| A row of the actor | Not built. It would migrate with the actor, but add a write of wall-clock state to every action. |
| **In the memory of the actor's server** | Chosen. Every action passes there. |
| Fail the actions over a limit with `overloaded` | Not built. A limit has always delayed a client, and programs rely on that. |

Requests share one queue for each actor, which is suspended while the actor is over a limit. `Attach` has its own queue: behind a suspended backlog, a reconnect
would time out, and a gateway would take the server for unreachable. Only actions that start count, so a replaced connection's backlog costs nothing.

## Results

On a fake clock, in 20 s, with 1 and with 100 connections (`server/ticks/actor_limit_tests.rs`):

| Load | Results with either count |
|---|---|
| A limit of 20 frames a second | 690 to 700, with the burst of 296 |
| A player's actions of 20 ms | 270 to 285 of a possible 1,000 |

On a real cluster with that limit, a client sent 250 actions on each new connection, to three gateways in turn. In one run of 10 s each, it got 16,500 results before the change and 486 after it.

## Limits

- A rollback, or a migration to a server that has not seen the actor lately, grants a new burst.
- Only the action's own handler counts. Slow messages and timers share time by object and type, as before.
- The clock counts preemptions. One handler is therefore charged at most its own time plus the burst, or a paused process would block a player for three times the pause.
  Handlers of over 667 ms get more than a quarter.
