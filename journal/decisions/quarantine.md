# Quarantining a handler before the rollback

## Problem

CI failed once in the checker's `abort_in_request`: one request had ended all six servers. Repeating the fault 192 times, eight to a
cluster, gave five such cases, of four to six servers, about 35 ms apart.

A server used to write the id of a fatal handler to a file, and report it after its restart, about 150 ms later. The rollback came
first. If the snapshot held the handler's input, each heir of the shard ran it again.

We knew that for timers, and had documented it as a cost. That was a mistake: at one server every 35 ms, a cluster without a fast supervisor
loses all of them. We had also assumed that a request aborts its server before a snapshot with it can complete. In the case that
we inspected, the snapshot held the request, and its target had migrated. A home that logs a late message and then forwards it would explain that.

## Options

| Option | Result |
|---|---|
| Delay each rollback until the server has restarted | Not built. Every crash would resume later, and a lost machine never reports. |
| The signal handler calls `execve` | Not built. That closes the sockets, so the report still races with the rollback. |
| **The signal handler wakes a thread, and waits until the leader has committed the quarantine** | Chosen. It needs no supervisor, and other crashes pay nothing. The file remains for when no leader answers. |

| Fault | Ended more than one server, before | After |
|---|---|---|
| `abort_in_request` | 5 of 192 | 0 of 576 |
| `abort_in_timer` and `hang_in_timer`, in equal numbers | 16 of 18 | 0 of 54 |

The watchdog now checks eight times in its timeout, not four. A spinning handler is then reported by 0.84 `T`; at 0.94 `T` the report tied with the rollback.

## What the first version got wrong

| Defect | Found by | Fix |
|---|---|---|
| Between the quarantine and the exit, `status` said `running`, with the warning. A script took that for the end of the recovery. | 2 of 80 acceptance runs | The leader counts the server as lost from its report on. 0 of 150 runs. |
| After a stack overflow the report never left if hosts had names. Tokio resolves on a new thread, and the standard library's handler holds a lock that every new thread takes. | A second model's reading | Resolve on the reporting thread. The overflow test uses `localhost`, and fails without this. |
| A handler that blocks, or spins on a starved host, still stalled one heir every `T` for 7.5 `T`. | The same reading: six servers on two busy cores | The next section. |

## Handlers that block

A blocked handler and a starved server both use little CPU time, and a wrong quarantine disables part of the game until the next build.
So the watchdog reports a stall as such, and the leader waits for the same handler, on the same object, to stall a second process. One of
the two must have lasted two timeouts, and reports are ignored while most servers are starved. A saved timer that blocks then costs two rollbacks.

We guessed that starvation would hardly stop two servers in one handler. [The independent check](independent-check.md#a-healthy-system-is-quarantined)
showed the opposite: a starved server is most likely inside its heaviest system, and so is a starved heir.

| Evidence of a stall | Runs with a wrong quarantine; three of six servers starved |
|---|---|
| The handler has not returned on two servers | 20 of 20 |
| **The same, and `/proc` shows both threads asleep** | 0 of 20, with 80 faults |
| One thread asleep | Not built. A tick thread also sleeps on an allocator's lock that a starved thread holds. |

The older rule, ten timeouts in one handler, now counts only those in which the thread is not runnable, and the rule for spinning only that thread's CPU time. A handler that spins on a starved host is therefore found only by
its CPU time, and can still stall several heirs.

The price: a handler that blocks on something that both servers share, such as a stalled log service, is quarantined after about 4 s instead of 15 s.
Both are far above a handler's documented limit.

## Many objects, and other exits

One aborting timer on 200 objects cost a rollback for each object, and one that called `process::exit` was never found. The third object now
quarantines the handler on all. Tick handlers shared one tag, so that would have stopped every kind's; each kind now has its own.

| Way to see an exit | Result |
|---|---|
| **A thread-local's destructor, which `exit` runs** | Chosen for `exit`. One rollback, as for an abort. |
| Handlers for `SIGSEGV` and its relatives | Not built. They would replace the standard library's check for stack overflows, and miss `_exit` and `SIGKILL`. |
| Map the probe to a file in the data directory | Not built. After each writeback the tick thread would fault into the file system. |
| **Map it to a `memfd` that the supervisor holds open** | Chosen for all other exits. It leaves no file behind. |

An outside kill also interrupts a handler, most likely a heavy system. So the leader blames one only if three processes end in it, on the
same object and within 20 ticks: a rollback replays a fatal handler, while the world advances between outside kills.

| 200 timers that are due together, 3 servers, one run each | Rollbacks | First to last |
|---|---|---|
| `abort` | 3 | 3.6 s |
| `raise(SIGKILL)` | 9 | 11.0 s |

## When each fault is quarantined

| The handler | Rollbacks | It is [quarantined](../../docs/cli.md#handler) on its object |
|---|---|---|
| Aborts, calls `exit`, has a segmentation fault, or spins for 0.75 `T` | One | Before its server exits. If no leader answers within 0.75 `T`: after the server's restart, so a saved timer or message may end the shard's next owner too. |
| Ends the process without notice, as by `_exit` or the out-of-memory killer | Three for each object | Once it has done so three times within 20 ticks. |
| Spins on under half a core | One; a saved timer or message also stalls another server every `T` | Once it has used 0.375 `T` of CPU time. Until then it looks like a starved server. |
| Blocks, as in a call to a service or a stalled log | One; at least two for a saved timer or message | Once it also blocks on the shard's next owner while most servers are not starved, or after 7.5 `T` (15 `T` without a leader). An uninterruptible wait, as for a disk, counts only after 7.5 `T`. |

After three objects, the handler is quarantined on all. [New objects](../bugs/ticks-and-game-api/new-objects-escape-quarantine.md) have further rules.
