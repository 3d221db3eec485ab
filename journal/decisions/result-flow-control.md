# Flow control for results

## Problem

After each `sync` a gateway queued every unacknowledged result at once, and closed a socket with 16 MiB queued. A session may hold
32 MiB, so its client reconnected without end.

## Options

| Option | Verdict |
|---|---|
| Raise the limit above what a session can hold | Not built. `durable` and `pong` would queue behind all results, so on a slow link the client's 2 s silence timeout gives the same loop. |
| Query fewer results at a time | Not built. The gateway does not know their sizes, and an unfinished action would hold up the queries behind it. |
| **Keep results in the window, and send 128 KiB at a time** | Chosen. The window holds them anyway. A result becomes durable only once it is sent, so `durable` frames are spread among the results and prove liveness. New actions wait while results do. |

One result may have 4 MiB, which takes longer than the silence timeout below 17 Mbit/s, whatever the gateway does. A browser
reports no progress within a frame, so each SDK doubles that timeout after a silent connection, until the next `durable` or `pong`.

## Result

The Python SDK pipelined 170 `inspect` actions on 10,000 items, through a proxy that passed 2 MB/s and was cut after 1 s. One run each:

| Gateway | Outcomes | Connections |
|---|---|---|
| 0d98a56 | None in 41 s | 10 |
| With flow control | All durable in 17.9 s | 2 |
