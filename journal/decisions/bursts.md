# Bursts on a few hot objects

## The problem

The cluster of `hotspot`, with 80% of purchases and 30% of messages aimed at four shops on one server, and every rate multiplied
for 200 ms in each 5 s. A full snapshot and a drain of that server fall in the second window. A quiet 32-core machine, one run each:

| Factor | Valid | p99 to `durable` by window | Longest tick gap | Refused as `overloaded` |
|---|---|---|---|---|
| 4 | yes | 41, 47 ms | 55 ms | 0 |
| 10 | **no** | **2,191**, 66 ms | **226 ms** | 33,718 |

The larger burst is 150,000 messages, which one server applies in well under half a second.

## The cause

I suspected the shop's handler and the fair queue. A profile of the hot server showed almost no handler at all: its tick thread was
encoding and auditing in-flight logs. Every part holds the whole inbox, and a part of up to 2 MiB was encoded inline, which is about
100,000 small messages. That takes longer than the interval between two cuts, and each poll ran 1 ms of handlers between two parts.
The backlog therefore sustained itself.

## The change

An in-flight message now counts as a change toward the limit of 4,096 for inline encoding, and large logs are freed off the tick thread too.
A pause of the hot server for 1.5 s builds the same backlog on fewer cores. One run each, on a busy host:

| | Resume | Longest tick gap | Refused |
|---|---|---|---|
| Before | 5,913 ms | 258 ms | 46,009 |
| After | 1,716 ms | 61 ms | 727 |

Bursts of 150,000 messages on 16 servers, three seeds, alternating on the same host. The two builds also differ by a few unrelated commits.

| | Valid | p99 to `durable`, ms | Refused |
|---|---|---|---|
| Before | no / no / no | 454 / 737 / 724 | 672 / 7,738 / 1,661 |
| After | yes / yes / yes | 247 / 94 / 125 | 0 / 0 / 0 |

Each cut still copies the backlog, and writes it again. A log that refers to its parent's messages would avoid that, but needs another archive format.
