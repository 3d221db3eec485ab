# A reconnect displaces no later login

## The problem

The newest handshake won. A client whose connection ended before it read `replaced` reconnected, and displaced the player's newer login, which then stopped for good.
Three fixes made that error more likely to arrive, but a failed gateway or a long suspension still lost it.

## Options

| Option | Verdict |
|---|---|
| An option in `hello` | Not built. It keeps the documented order, but leaves every deployed client with the bug. |
| Mark a replaced session for good | Not built. Its client could never read its results again. |
| **Refuse a resumed session while a later-created one is connected** | Chosen. `resume` already names the session's first connection, so no client changes. |

That rule alone had four gaps:

- A rollback can reopen the later login's connection after the earlier session has legitimately resumed. The rule applies only if that connection is newer than the client's last `sync`.
- If both clients reconnect at once, the later session can have the older handshake. It gets `overloaded`, and its next connection wins.
- An evicted session must get `session_expired`, and its successor has no `resume`. It sends the old one as `expired_resume`. That also reports a restore between the two sessions, which no client had been told of.
- My first version answered only `replaced`, and so hid the notice of a restore that the client had got before. An existing test showed it. The notice now precedes the error.

## Cost

A later login whose gateway has failed counts as connected until the server's check closes it, and the earlier client stops if it returns meanwhile.
