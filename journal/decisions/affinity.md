# Gateway affinity, and packet loss on client sockets

## The problem

A client chose a gateway at random, so on `M` machines all but one in `M` played through another machine than their
actor's. A payment crossed the network four times where two suffice, a `move` twice where none is needed, and so did
every view update.

## Options

The first three tables are reasoning; only the chosen rows were built.

| What a client does with actions under way | Verdict |
|---|---|
| Waits until all are durable, then moves | A busy player never has such a moment. Holding new actions back would add a snapshot to their latency. |
| Plays on both connections until the new `sync` | With a rollback between them, a `sync` of the older generation can arrive last. |
| **Sends `hello` right after the handshake, and repeats what `sync` calls lost** | Chosen. In an unchanged generation those actions never started. They wait for one round trip, since `location` spares the lookup at the home shard. |

| How a client trusts a hint | Verdict |
|---|---|
| Any URL, or any under the same domain | One compromised gateway, or a plain `ws://` hop, could collect tokens elsewhere. |
| An index into the client's list | Wrong as soon as a list is shuffled or stale. |
| **A URL that must equal one of the client's own** | Chosen. `gateway.public_url` covers public names. |

| A move that the new gateway refuses | Verdict |
|---|---|
| An ordinary error | An open connection outlives its token, so a move would have ended a working session with `unauthorized`. |
| **The old connection stays open and unread until the first answer** | Chosen. It also lets a full gateway decline. |

## Measurements

A 32-core virtual machine, thin LTO, shortened runs, **one run each**.

| `local-250` with 1 M objects, first window | Median result | Median `move` | p99 to `durable` |
|---|---|---|---|
| Random gateways | 135 ms | 92 ms | 1,409 ms |
| Affinity: 43,390 moves, nearly all in the login and 8 s of warm-up | 48 ms | 26 ms | 248 ms |

The medians include a rollback. The host took a quarter to a third of the processor time away in both runs, so they
show only which side of saturation each was on.

Moves do not show in the p99. With 5,000 migrations a minute among only 1,500 players, 5 ms of delay on every message and about 2,250 moves
in each run, it was 181 / 151 ms against 280 / 183 without affinity, and no action was lost (two seeds, side by side on a busy host).

## A crowd must not share one gateway

I first let a gateway take moves up to 4,096 connections. With players migrating to one server of `hotspot`,
its gateway's one thread then made the main number worse than without affinity: 65 ms against 40, and still rising.
A ticket now carries the mean connection count, and a gateway declines moves above a multiple of that. My first guess, 1.5, was too high.
In `battle-inputs` on a quiet 32-core machine, one run each:

| Affinity | Connections of the fullest gateway | Main number | p99 from an input to its view | Servers' cores |
|---|---|---|---|---|
| Up to 1.5 times the mean | 2,250 | 86 ms | 162 ms | 6.1 |
| Off | 1,550 | 56 ms | 128 ms | 7.1 |

The limit is now 1.2. Three later runs with it were valid, with a main number of 72, 67 and 64 ms, and a p99 from an input to its view of 143, 141 and 141 ms.

## Packet loss

An action and its `durable` are single packets, whose loss no later packet reveals. At 0.5% each, 1% of actions
would wait for the kernel's 200 ms, which is the p99. Both ends now set `TCP_RTO_MIN_US` to 30 ms.

Four machines on loopback, 3,000 actions/s, with nftables dropping TCP packets in a network namespace; one run of 10 s each, on a busy host:

| Build | Loss | p99 to `durable` | Maximum |
|---|---|---|---|
| With the option, affinity and routers | None | 24 ms | 35 ms |
| The same | 0.5% | 50 ms | 108 ms |
| `0d98a56` | 0.5% | 172 ms | 1,029 ms |

The option was not timed apart from the other changes. The maximum leaves little to gain from a shorter delayed
acknowledgement, which would add a packet to each action, so `TCP_DELACK_MAX_US` is unset. The TypeScript, Python and C# SDKs set
no option, so only the gateway's direction is fast for them.

The gateway's own timer, 150 ms beyond the expected delay, never precedes TCP's. It matters when whole messages are dropped:
with `slow_net` dropping 0.5% of them, the p99 of `move` was 172 ms. That to `durable` was 713 ms, probably because the channels
between servers repeat after 350 ms. A shorter timer in the gateway would not change it, and would add repeats under load, so it stays.
