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

Tickets also carry the other gateways' player counts, so the decision is local and costs no round trip. The counts are a heartbeat old, so a burst of logins can
exceed the limit by what the other gateways admit in that time. An exact count would put the leader into every login and logout.

`full` is a new code, since here a released client should keep retrying. The time to retry is spread over 10 s, so that refused clients do not return together.

## Rate limits of actions

The engine's own limits are in a server's memory, since they protect that server. A game's limit is a rule of play, which a player must not escape by crossing a
zone's border, so it is a row of the actor. The limit wraps the action's handler: other actions pay nothing, and a failed handler's charge is undone with its effects.
