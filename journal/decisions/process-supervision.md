# Knowing which nodes run, and stopping them

## Problem

`status` must be right immediately after `kill -9`, `up` must start exactly what is missing whatever was
killed (the supervisor too), and no command may signal an unrelated process. Many clusters of up to 1,300
processes share one machine in tests, and a node must get its port back after a restart.

## Liveness

| Option | Verdict |
|---|---|
| Pid files | Not built: a reused pid makes `down` kill an unrelated process. |
| A supervisor that owns all nodes and answers on a socket | Not built: its death, the case that matters, needs a second mechanism anyway. |
| `flock` and a pid file | Not built: a probe takes the lock, and can make a starting node think that it already runs. |
| POSIX record locks, queried with `F_GETLK` | **Chosen.** The query takes nothing, and the kernel names the holder. |

The price of record locks is that closing any descriptor of the file releases them. A manager's HTTP
thread queries every lock, its own included, so a process remembers its lock and never opens it again.

The supervisor only polls these locks, and so has no state. With 1,254 nodes, polling every 200 ms cost
0.03 cores (one 2 s sample on an overloaded machine).

**Wrong guess:** that a released lock means that the process is gone. Linux frees a killed process's
memory first, then its record locks, and its sockets last. We had allowed for the first gap, by treating
a pending SIGKILL in `/proc/PID/status` as down, and had dismissed the second as microseconds. The test
that kills every node and runs `up` at once failed on its first run, on a busy machine, with
`EADDRINUSE`. Retrying `bind` would not have covered the data directory's `flock`. So a new process reads
its predecessor's pid from the lock file, and waits until that is a zombie without threads.

A second failure in that run: `machine replace` and the supervisor started the same new node at once,
and the loser's "already running" failed the command. Losing that race is now a success.

`up` must not trust a leader that has not yet noticed a kill. A fresh snapshot would prove that all
servers are alive, but would change what is durable as a side effect. Instead the low 22 bits of a node's
incarnation are its pid, and `up` waits until the leader reports the incarnations of the running processes.

## Ports

Binding port 0 gives ephemeral ports, which an outgoing connection can take while the node is down.
Probing below that range misses stopped clusters, and races with other creations. One loopback address
for each cluster would need no coordination, but works only on Linux. We chose blocks of 32 ports,
reserved under a lock by symbolic links to the cluster directory: a dangling link is a free block, so
nothing has to clean up.

## down

Stopping the gateways and then taking one snapshot loses nothing, because a started action is in the
snapshot with its in-flight messages. It needs no draining state in gateways or servers. But clients
would hear `durable` only after the restart, so `down` takes one more snapshot first. It took 0.3 s in
all on 8 servers. Nodes are then killed: with no shutdown path, every restart exercises crash recovery.

## A stop that looked like a crash

In one of 30 runs of the tests on a loaded host, a store came back after `node stop`. The supervisor read all stop markers, and then
each lock. A stop between the two left a node without a process and, as far as the supervisor knew, without a marker. It now reads the marker
again before a restart, and after it, since a stop during the start finds nothing to kill. A directed test failed 9 of 10 times before, and 0 of 40 after.

The node could check the marker itself, but an init system that runs it directly would then be unable to start it after `down`.

## Open

Starting 1,000 servers on a 32-core machine that already had a load average above 100 failed. All 1,254
processes started, but the managers got about 0.01 cores each and held 15 elections in 85 s. The nodes'
resident sets also summed to 59 GB, probably mostly huge pages: in `small.toml`, a server's proportional
set size is 70 MB, and 12 MB with `MIMALLOC_ALLOW_THP=0`. Neither priority for managers nor turning huge
pages off was evaluated in that run.
