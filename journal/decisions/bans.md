# Bans, a limit on players, and rate limits of actions

## Problem

An operator could not remove one player: a token was valid until it expired, and an open connection outlived even that. A world had no limit of its own, only
one for each gateway's sockets, which refused a reconnect like a login. The rejected options below were not built, so they have no numbers.

## Where a ban is stored

The usual reason for a restore is an exploit, so a ban must outlive the restore that undoes its cause.

| Option | Why not, or why |
|---|---|
| A row of the actor | A restore removes it. |
| With the certificates' revocations | A restore from a backup has new credentials, and that set can only grow. |
| The placement, like quarantines | Every node gets it, and a rollback waits until the stores have saved it. 100,000 ids do not belong there. |
| **The catalog** | Restores leave it alone, and its checkpoint serves `manager recover`. Only backups needed a new field. |

A recovery that abandons a branch keeps that branch's bans too. That can undo an unban, which is the safer mistake.

## How gateways learn of it

A gateway's status names its version of the list, and the leader sends the whole list if that differs. Each ticket names the leader's version, and a gateway with
another one discards the ticket. A gateway that has just started, or was cut off, therefore admits nobody on an old list. Tickets already need a
quorum's confirmation, so a deposed leader cannot vouch for one.

A kick is an entry of the same list, and a gateway acts on the entries that are new to it. It needs no message or retransmission of its own.

Both use the code `unauthorized`. Released clients stop on it, whereas they would reconnect after an unknown code and defeat a kick.

## A full world

At first, tickets carried the other gateways' player counts, so the decision was local. The counts were a heartbeat old, so a burst of nine logins at three gateways
passed a limit of three. They were also too high: a client that gave up on one gateway during a cold start was still counted when it reached the next.
That is the likely cause of one refusal below the limit, which was not reproduced.

Now a login waits for a grant, if a limit is set. The request and the counts travel in the gateway's status, so the leader keeps one entry for each gateway, and a logout
sends nothing. No grant is asked for while the world does not run, and a refusal needs a world that is still full after 0.5 s. A permit in each ticket would have saved
the round trip, but a ticket precedes the token, so anyone could have held the permits.

`full` is a new code, since here a released client should keep retrying. The time to retry is spread over 10 s, so that refused clients do not return together.

## Rate limits of actions

The engine's own limits are in a server's memory, since they protect that server. A game's limit is a rule of play, which a player must not escape by crossing a
zone's border, so it is a row of the actor. The limit wraps the action's handler: other actions pay nothing, and a failed handler's charge is undone with its effects.
