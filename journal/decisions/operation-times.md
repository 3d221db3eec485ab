# Earlier timings of operations

The manual once had these runs, each beside its command. They came from different commits, builds and loads, so they could not be compared.
It now has [one set](../../docs/performance-operations.md), from one script. [patches.md](patches.md#when-to-scan) has the cost of the check at start;
`snapshot check` took 0.5 to 1.8 s on that world.

## Commands on a busy machine

Release build, on a 32-core AMD EPYC virtual machine that other work kept at a load average above 100.
The world is `workloads/slice.toml` with `--set world.objects=96000 --set load.tick_cpu_ms=0
--set load.simulation_messages_per_s=8000`: 1.6 GB of payload on 8 servers. Ranges are of three runs;
the other figures are of one.

| Command | Time | Peak memory |
|---|---|---|
| `up --detach`, new world | 3.9 s | |
| `up --detach` after `down` | 0.7 s | |
| `down` | 0.3 s | |
| `snapshot export`, 2.2 GB into a pipe | 2.3–2.7 s | 0.8 GB |
| `snapshot export --no-payload` | 0.4–1.2 s | 0.3 GB |
| `snapshot verify`, three replicas | 1.5–2.3 s | 0.5 GB |

## Backups

A development build (`opt-level = 1`) on a 32-core AMD EPYC virtual machine at a load average of 60 to 100, with a
directory on its own disk. The world is `workloads/small.toml` with `--set world.objects=400000`, without players.

| Step | Time | Bytes |
|---|---|---|
| The first push (one run) | 0.2 s | 131 MiB |
| A push after 10 s of play (three runs) | 0.3–0.4 s | 3.9–6.6 MiB |
| `backup verify` (one run) | 3.4 s | 146 MiB |
| The first `up --detach` after `backup restore --servers 5` (three runs) | 0.9–2.6 s | 146 MiB |

## Bulk work and packet loss, before routers and the bulk budget

| Case | Result |
|---|---|
| Every object of `slice` rewritten in 30 s, which brings 800 MB/s | A main number of 9 s, and tick gaps of 187 ms |
| `snapshot create --full` of a 2 GB world, one run | A main number of 124 ms |
| The same of the customer's world, on 250 hosts with 2 cores | 50 to 300 ms more at the p99 to `durable`, and some tick gaps above 100 ms |
| 1% loss on all links, with a minimum retransmission timeout of 30 ms | A p99 to `durable` of 321 ms, against 215 ms without loss |

## The script, at `f188cd4`

Thin LTO, on an idle machine; seconds. The manual's figures are from a release build of `0f711ef`, on another day. A drain is slower there,
which was not investigated.

| Operation | Command | 100,000 objects | 1,000,000 objects |
|---|---|---|---|
| World creation | `up --detach --workload FILE` | 0.87, 0.72, 0.72 | 3.20, 1.88, 1.73 |
| Shutdown | `down` | 0.22, 0.22, 0.22 | 0.22, 0.22, 0.22 |
| Cold restart | `up --detach` | 0.63, 0.62, 0.67 | 0.68, 0.67, 0.67 |
| Export, to `/dev/null` | `snapshot export ID` | 0.22, 0.17, 0.17 | 1.33, 0.92, 0.92 |
| Verify, three replicas | `snapshot verify ID` | 0.37, 0.37, 0.37 | 2.24, 2.18, 2.08 |
| Drain | `server drain server-0` | 0.17, 0.17, 0.17 | 0.38, 0.27, 0.22 |

| Logins at once, on 4 gateways | 4,000 | 40,000 |
|---|---|---|
| Until half have their `sync` | 0.24, 0.21, 0.22 | 1.39, 1.29, 1.21 |
| Until all have it | 0.27, 0.26, 0.26 | 1.56, 1.66, 1.51 |

The script took the first `}` for the end of `sync`. It failed once that frame had 125 bytes, whose length byte is that character.
Five runs that failed there had 0.67 to 0.72 s and 1.73 to 1.93 s for world creation, with no other cluster beside them.
