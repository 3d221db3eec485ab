# Deltas store only the changes to their tails

## Problem

Every delta repeated its shard's tail: the ledger, the totals, the id counters and the hot tags. An unchanged shard took about 160 bytes for each
snapshot and replica, and 40,000 currencies in each of 48 zones took 77 MB for each snapshot.

## Options

| Option | Verdict |
|---|---|
| A list of a part's unchanged shards, without layers | Not built. It would take about 2 bytes a shard. But paths, repair, garbage collection, backups and the transfer log all rest on one layer for each epoch, and a file's live bytes on blocks that have a length. |
| Differences of the totals | A merged layer also applies to the epochs that it covers, where a difference would be wrong. |
| Final values of the changed entries, always | Each merge would then decode every tail, to save some 60 of a busy shard's 500 or more bytes, by estimate. |
| **The tick alone if nothing else has changed, final values for a ledger of over 32 entries, and otherwise the whole tail** | Chosen |

An unchanged shard still has a layer, so a lost write is a gap as before.

A store audits an open epoch from its tail after a cold start, and used to read one block for that. It now reads back to the last whole tail. Every 256th delta has one,
or every 4,096th for a large ledger, at a different phase in each shard.

## Gain

An unchanged shard's block has about 14 bytes, and its directory entry 9 to 13. The reference game has no such shard, because its systems change a row of 48 bytes in each
zone and tick. With 3,072 nearly idle zones on three machines and a cut every 50 ms, in one run each on a busy host:

| | Before | After |
|---|---|---|
| Archive writes, MB/s | 28.7 | 16.5 |
| Traffic between machines, MB/s | 19.6 | 11.1 |
| Cores of the stores | 0.69 | 0.71 |

The stores' time follows the number of layers, at 4 µs each, so only the list would lower it.

## Limits

- A server still copies and audits a large ledger's totals in each snapshot, and sends them to the leader.
- A store still indexes and merges a layer for each unchanged shard.
- The stores of an idle world still rewrite `recovery` once a minute. It has the world's tick, which `manager recover` would otherwise lose.
