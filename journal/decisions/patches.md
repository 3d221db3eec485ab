# Checking a patch against the stored world

## Problem

Values were upgraded on read, so a binary that could not read one failed only when a handler touched it: a player
got `unreadable`, a timer was dropped, a request bounced. By then the new binary had written to the world, and going
back was no longer free. The check had to come before the first handler, and must not slow an ordinary rollback.

## When to scan

| Option | Verdict |
|---|---|
| Scan at every load | Measured by alternating binaries on 3.6 M values and 8 servers: `up` takes 1,039, 1,098 and 1,216 ms with the scan, and 636, 656 and 775 ms without (development build, load average 60 to 100). Too much for failover. |
| Scan when a manifest of tags and versions differs | The first plan; not built. It misses the likeliest mistake, a changed field without a new version, and also a deleted `upgrade` function or handler. |
| A hash of the type's tokens, from the derive macro | Not built. It misses nested types and hand-written implementations. |
| **Scan when the executable or the parameters differ** | Chosen. It catches all of those. Each server hashes its executable once. A code-only patch pays for one scan that it did not need. |

The hash of tags and versions survives for another purpose: `machine restart` refuses a binary in which it differs,
because old and new servers exchange messages during a rolling restart.

## Where the hash is kept

In the catalog or the cluster directory, it would say which binary *started*, and not which wrote a given snapshot:
after `snapshot restore`, or with two builds running, it would be wrong. In the layer's tail, it would change the
archive format. It is a row of each zone object, written when a server activates the shard. So it is in the same epoch
as the build's first write, rolls back with it, and travels into backups. An archive without the row is scanned.

## What a failure does

A server that exits would be restarted, and its shards would go round the other servers. Instead the loader stops
retrying and reports the cause; the leader shows it as the blockage. No server runs a handler until all have loaded, so
the world is unchanged. Blocking the cluster for any such report would have let one wrong server,
which is merely preloading a handoff, make `up` stop a healthy world, so that case is a warning.

Writing the guide showed a dead end: to undo a patch, the new binary writes again right after `snapshot restore`,
and the old binary's `up` refuses before a restore can be requested. `up --restore ID` closes it.

## Not covered

Bytes that still decode but mean something else. A request whose handler exists only for another kind than its
target's, which is in another shard; that gets `unsupported`, and its assets return.

## One restore for all machines

Each machine's `up --restore` sent its own request, so a late or restarted machine revoked what had been played since the
first restore. The first documentation only warned of that.

| Option | Result |
|---|---|
| A request id derived from the snapshot's | Rejected. The catalog remembers 256 operations, so a restart weeks later would restore again. |
| A marker file in the cluster directory | Rejected. Each machine has its own copy of the directory. |
| Restore again if the build cannot read the world | Rejected. One machine with an old binary and an old command line would revoke everything since. |
| The leader looks the snapshot up in `Placement::restores` | Chosen. That list is replicated, is never pruned, and was already stored. |

The cost is that `up` cannot return to one snapshot twice. The first restore republishes it under a new id, which it can.

## A rollback onto an incompatible build

An empty server with the wrong binary has the fewest shards, so a rollback preferred it, and the cluster blocked until an operator stopped it.

| Option | Result |
|---|---|
| Skip the servers that have reported a load error | Rejected. A server finds out only when it loads a shard with the type at fault. |
| Ban each server that fails | Rejected. If all have the same binary, one unreadable shard would pass through all of them, and the rest would gather on ever fewer. |
| Ban it if at least half of the members have another build | Chosen. A status has the build's hash until its generation runs. It costs a second generation. |

## Which types a world runs on

| Situation | The world runs on the servers with |
|---|---|
| A server that owns shards is running | That server's types |
| A cold start | The types that the catalog has recorded, unless over half of all servers have others, or the managers have restarted and no server has them. Standbys do not count. |
| `manager recover` | The types of most servers that are up |
| A new world | One set of types. The cluster is `blocked` until every server has it. |

A server that fails the check on shards that a rollback or a cold start has assigned to it is banned, and the others load them in a
further generation. That requires at least half of the servers to have another binary; otherwise the cluster blocks, since the rest
may lack the memory for the world.
