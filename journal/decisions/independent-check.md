# The independent check

## Problem

The simulator and the benchmark were written together with the engine, and share its types, its client
session and its snapshot reader. A misunderstanding common to both sides would pass them. The checker was
written by a model that had written none of the system, from the promises and the documents, with the
source open only to learn names and to find causes.

## Options

| Question | Options | Choice |
|---|---|---|
| What to compare a snapshot with | Totals only; balances at quiet points; every snapshot under load | Every snapshot. Totals miss a lost action that was applied. Each character's gold must be its durable sum plus a subset of the steps under way, and a bit set of subset sums makes that exact and cheap. |
| Which actions can be under way | Those sent before the export; those sent before the client saw a later epoch | The second. It is tighter, and it is the client causality rule itself. |
| Restore | Any target; a target with no unfinished action | A settled target, restored under load. Otherwise the results of the actions that it holds half done are never reported, and no later balance is known. |
| Duplicates and late frames | Directed tests; part of every session | Both. They carry an action that destroys 777 gold, so any effect shows in the next export. |
| Exporting the id that `status` prints | `status` pins it; pin it late; read it without a pin | Without a pin. A pin is a Raft commit and a placement broadcast, and blocks merging for a minute, on each poll. A late pin races with compaction, and a store that lost the race would count as incomplete. An unpinned read can only fail. It did, 3.3 s after `status`, so `store.merge_delay_ms` went from 3 to 10 s; the cost of that in restore time was not measured. Remembering 128 or 256 snapshots instead of 64 failed the test that bounds the catalog, so an id can be opened for 6 s at the default interval, which the acceptance tests use. |

## Promises that were listed

P1 to P6; the rules of the client protocol (order, repeats, generations, replacement, eviction, restore);
each command, action and JSON shape; no rollback without a cause; blocking with a reason; `down` losing
nothing; refusal of bad input and of overload. `docs/guarantees.md` maps them to checks, and names those that
only the simulator and the benchmark cover.

## What it found

No durable action was lost, no lost one was applied, and no export failed its audit. The faults were in
what the tools report:

| Finding | Cause | Fix |
|---|---|---|
| After a cold start with all managers stale, `status` showed snapshot 1197 as the newest, after 1217 had been saved (4 of 4 seeds). Nothing was loaded. | A leader answered before it had heard a store, and during the 500 ms in which it waits to see whether it is merely deposed. | It answers no read in those windows. |
| The id that `status` printed could not be exported. | Only the newest could be opened. | See the table above. |
| Six concurrent `migrate` commands failed with an unknown outcome (2 of 3 seeds). | Two chose the same zone as their actor, and one replaced the other. | A migration is repeated. The first fix missed the outcome `Lost`, which the next run found. `repair` is not idempotent, so it still reports the unknown outcome. |
| `object_count` was 0 right after `up --detach`. | The first load report preceded the shards. | `up` waits for the reports. |
| A restarted server showed its predecessor's tick gap. | The pid was local and the load the leader's. | The load is shown only for the same process. |
| A short benchmark printed `null` for `min_ticks_per_s`. | No server had 5 s outside faults. | It prints the rate that it has. A run with no time outside faults still has none. |

In-flight messages are rarer in snapshots than expected. On `small.toml`, 8 of 60 exports had one, and 5 had
a migrating object, because direct delivery takes under a millisecond, and all servers then ticked in phase. With relays and a
linger of 15 ms it was 185 and 135 of 186. Odd seeds therefore use that transport, and the interval is 63 ms
so that cuts meet every phase of a tick. A run fails if it has seen neither.

## Result

At 88d2e57, `checker/check 1 2 3 4` took 196 s on a 32-core machine, with scheduler priority over other
work, and found no violation: 188 faults, 102 rollbacks, 211,581 durable and 20,867 lost actions, 788 exports
(490 with assets in flight, 378 with migrating objects), and a longest tick gap of 66 ms. Every earlier run of
the whole fault list without that priority exceeded the tick limit.

## The checker's own mistakes

- Python 3.11's `asyncio.wait_for` swallowed a cancellation, and a run never ended.
- One player was silent for 10 s. It looked like a gateway's backoff, but was the WebSocket library waiting
  in `send` for a closing connection.
- It counted the 16 generations that `manager recover` skips on purpose as 16 rollbacks.
- It expected the word "leader" in an error that says "quorum", and text on standard error from a benchmark
  that gave its violations as JSON.
- Its first benchmark run had no second outside the fault, so there was no rate to report.
- It reported six wrong holdings in one run. In each, the goods were in a message to or from a shop that had
  been despawned, on their way to a refund. The model had that step for refused payments, and not for refused
  purchases and sales. It now allows exactly the price or the named item.
- Delayed hellos were sent only on a session's first connection: 4 in a run.

At a load average of 100 to 400 on 32 cores, tick gaps reached 5 s, while the checker's own process stalled
for up to 3.5 s. The limit stays at 100 ms, so the full check needs a machine with idle cores.

## Review of checks that were changed after they failed

| Change | Verdict |
|---|---|
| A deleted snapshot is superseded before it is expected to be unlisted | As strict: a delete that did nothing still fails it. |
| The A-B-A scenario holds the payment's bounce by its contents | Stricter. It still catches `ParkStaleBounce`. |
| The base of a rollback after a restore is compared with the restored snapshot | Stricter: the restore's own generation was exempt before. |
| The benchmark accepts a full snapshot that a rollback abandoned | Right, since the rollback needs a cause. But `valid` no longer implies that any full snapshot completed. |
| A rate's allowance is based on the time measured | Weaker than 98% when under 5 s are outside faults: 95% at 2 s. That is the resolution of counters that advance once a tick, but it also applies to actions, and the tick rate is not checked at all in such a run. Longer runs are unaffected. The flat 98% has since been put back. |

## A second reading

Another model, which had written neither the engine nor the checker, read the checker and its corrections.

| Correction | Verdict | Now |
|---|---|---|
| `manager recover` skips generations | Weaker: any jump in that fault counted as one rollback, however often it happened. | Exactly 15 numbers are excused, once, after the command. |
| A benchmark may give its violations as JSON | Weaker: it excused an empty standard error for every command. | Only for `bench`. |
| A refused purchase or sale may have its goods in flight | Weaker: it also allowed that after a refusal by the actor itself, such as `insufficient_funds`. The load no longer sends `sell` without an item; the acceptance tests do. | Only for errors that the target decides. |
| "quorum" instead of "leader"; `wait_for`; `close_timeout`; the benchmark's length; more delayed hellos | As strict. None changes what is compared. | Unchanged. |

These checks had been weaker than the documents from the start:

| Check | Gap | Now |
|---|---|---|
| Rollbacks | One for each server, and one for each `up`: seven for `kill_all`, where one is promised. | One for each fault. |
| `snapshot verify` during a repair | Repeated until it passed, whatever it had found. | Anything but a missing replica is a violation. |
| `status` | Any blocked status, and any id that was ever restored, was exempt from being current. | Only the two documented blocked cases, and the id during its restore. |
| Exports | Without payloads. A second export overwrote the first, and one that hung was ignored. | With payloads, compared by digest. |
| Failed actions | Any error was accepted, so a character that the directory had lost would pass. | `not_found` for a character, and the engine's own faults, are violations. |
| `durable` | Its snapshot could be above the result's epoch. | Equal, as documented. |
| Warnings | Corrupt blocks were always accepted. | Only after injected corruption. |

### Can it fail?

Each call of `require` fails in some unit test; a trace of the suite confirmed that. The checker was also run against
a scratch build in which an environment variable enabled one of the simulator's defects.

| Defect | Result |
|---|---|
| `EarlyDurable`, `AcceptStaleHello`, `CoalesceUndo` | Caught. `AcceptStaleHello` first crashed the checker with a result of another action's shape, which is now a check. |
| `SkipInFlightLog`, `SkipLateMessages`, `LogInOneSnapshot`, `KeepMessageCounts` | Caught, through the engine's own audit: no wrong snapshot completed. |
| `SkipFsync` | Caught by the new power loss. |
| `SkipColorCheck` | Missed by kills and pauses, since the cut reaches every server before any later message. Caught with network faults. |
| `SkipRestartRule` | Missed until `wipe_last_current_voter` was written for it. |
| `SkipActionColor`, `ParkStaleBounce`, `CountBrokenChain` | Missed. Each needs a schedule that the runs did not produce, and only the simulator covers them. |

The two defects of view replicas were not tried.

### New faults

| Question | Options | Choice |
|---|---|---|
| Partitions | The fault hooks; network namespaces | Both. Hooks cut single nodes and need no privilege, but keep TCP up. Namespaces cut whole machines with real timeouts. This kernel has no `netem` or `tc` actions, so a router namespace drops packets with `ip rule … blackhole`. |
| TCP resets | `ss -K`; `connect(AF_UNSPEC)` on a descriptor from `pidfd_getfd` | The second, since this kernel does not support the first. |
| Bounded memory | A limit on growth in a fixed 5 s; waiting for 5 s without growth; the same for the peak | The third. The first failed while transport queues were still filling. The second failed once, with relays; in two repeats of 90 s each server's memory swung by 40 MB and more from one sample to the next, with no lasting trend and a maximum of 234 MB. A second reader found that one swing could then hide a leak for 5 s, so the peak must hold for 15 s, within two minutes. It still misses growth below 0.14 MB/s, and growth that a swing hides for that long. |
| An aborting handler | SIGABRT from outside | It worked only through the fault below, so the check now requires the opposite. The reference game cannot abort. It can hang, with one zone and `tick_cpu_ms` at its limit. |

| Finding in the first release | Fix |
|---|---|
| A gateway that could receive but not send answered pings for ever, and its four players never got a result. | The leader sends no directives to a gateway that it does not hear. |
| A killed machine cost two rollbacks when its servers' exits were seen 19 ms apart. | The rollback waits for the machine's other servers. |
| With the stores paused, a system's spawns were not refused while its despawns were: 5 MB/s for each server, and 139,284 objects instead of 1,224. | `Zone::create_object` fails under pressure. |
| A server survived SIGABRT from outside, after recording the running handler for quarantine. | It exits, and blames no handler. |

None lost a durable action or gave a wrong snapshot.

The new checks had false alarms of their own. With two stores killed, actions became durable after 3 s, as documented,
through a copy to a spare store. Exports of the new build differed from the release's by an added `escrow` field. The
first partition files named nodes in a form that the hooks ignored, so those faults tested nothing and passed; a node
that logs an unreadable fault file now fails the run.
An upgrade run reported the first release's own two rollbacks for one machine, so that release is now allowed one for
each server, as before.
A short run with direct delivery had no migrating object in its 49 exports, and failed for that. The requirement stays,
and a run now continues until it is met.

### Result

Each row is `checker/check 1 2` and `checker/check 3 4` with the first release as the earlier binary: 32 runs under load
and two of the acceptance tests, on a 32-core machine with scheduler priority over other work.

| Commit | Faults | Rollbacks | Durable actions | Lost | Exports | With assets in flight | With migrating objects | Reports |
|---|---|---|---|---|---|---|---|---|
| 683384d | 556 | 311 | 681,522 | 87,714 | 3,318 | 2,191 | 1,321 | One tick gap of 198 ms |
| f420fa2 | 556 | 313 | 677,932 | 82,786 | 3,005 | 2,123 | 1,291 | One tick gap of 152 ms, by the first release |
| fa4763c | 556 | 314 | 680,646 | 84,194 | 2,988 | 2,103 | 1,298 | None |

Every other tick gap was at most 92 ms. The second row was run because of two unrelated fixes, and neither touches the
cause of the first row's report. The third follows its fix, and one of the failure detector.

The gap of 198 ms looked like a starved host, since the checker itself stalled at the same moment. That guess was wrong.
The server had been cut off for 12 s, and in three repeats of 16 s, one with the first release, the cut-off server's
tick thread went from 4 to 7% of a core to between 17 and 68%. Its objects migrate out and none come in.
`Zone::pick_random_object` rejects the slots that hold only a directory entry, so a pick costs the ratio of slots to present
objects, and the reference game retries a pick for every operation. A profile had 95% of the thread's time there. It is
the game's time and not a snapshot's, and the server had already been replaced. The game now tries at most 16 picks for each object of the
zone, and in two more repeats that thread stayed below 10%. One pick costs as much as before, which its rustdoc says.

The gap of 152 ms came 4 s into an upgrade run, before its first fault, while 17 clusters were starting. Its cause was not
isolated.

By hand, the new binary's `down` against running nodes of the first release could not reach them, and killed them without a
final snapshot. It said so, and the changelog now says to run `down` with the old binary.

## The remaining promises

The checker did not cover faulty handlers, `repair`, the outbox, TLS, five voters, restores on several machines, or a host
that is saturated without a paused node. It missed three deliberate defects.

| Question | Options | Choice |
|---|---|---|
| A handler that aborts or publishes | Add actions to the reference game; run the examples; a game of the checker's own | Its own binary, which registers the reference game and four more actions. The shipped game must not let a player abort a server, and the examples have no economy, so the check of holdings would not apply. Each faulty handler mints gold first, and that check finds any trace of it. |
| Repairs under load | Model them as actions; use objects that nothing else changes; a second currency | A second currency, on characters that play and migrate. Only repairs change it, so the allowed balances are a short list. Items and components are repaired in a frozen world. |
| Five voters | New faults; targets that depend on the voter count | The targets `minority` and `majority`. The existing faults then test both sizes. |
| Saturation | A load that fills the machine; all nodes on one core | One core, which needs no particular hardware. The guess that it would disturb no parallel run was wrong; see below. |

### The three defects

| Defect | Why it was missed | What catches it |
|---|---|---|
| `CountBrokenChain` | A store caught up within a second, and nothing needed it before that. | The stores cannot reach each other. One misses some snapshots and returns, and another is killed. Nothing may become durable. |
| `ParkStaleBounce` | It seemed to need the simulator's A-B-A schedule. It does not: any bounce that arrives after the next arrival report is parked. But every object migrated about every 12 s, which delivered the message. | Servers' messages take 60 ms, and players pay a character that migrates and then stays. A payment never finishes. |
| `SkipActionColor` | The checker compared an action with its own session's results, which come from the same server and so are never ahead of it. | Results of the same gateway, and all results before the handshake, now count too. A server misses the leader's cuts for 0.25 s. With the usual actions that still caught nothing in two runs, presumably because some payment announced the cut first. With only `inspect` it gives 33 to 84 violations in a run. |

Each was caught in two of two runs, with and without relays. The other ten were caught again, in one run each.

### Findings

| Finding at 8876dff | Cause |
|---|---|
| A late machine's `up --restore` revoked durable actions, as was known. The new fault failed there with 54 violations. | Each machine restored again. |
| `repair` and `migrate` failed in a cluster with a private certificate. | They verified the gateway against the system's authorities and the host's address. |
| A saved timer that aborts cost six rollbacks, one for each server, and one that hangs cost two. | The next owner ran it before the first had restarted and named it. |
| After a cold start of the same binary that timer ended every server again. The shuffled order of two faults found it. | A cold start cleared the quarantine. |

The first, second and fourth were fixed, and their faults now pass. The third was documented as a cost, and
[fixed only later](quarantine.md), when a request did the same. A single run also showed that a quarantine outlasts `down` and
`up`, and ends with another executable; no fault repeats that.

A reading of the engine's changes found that the protocol version had not been raised although two messages had changed, that
the first new server of a rolling restart released a quarantine, and that the changelog lacked the earlier refusal of a
system's sends. The first two were fixed.

### Checks that were changed after they failed

The model that works on the engine's robustness reviewed the change of load, and each change from the third row on.

| Failure | Change |
|---|---|
| Under saturation, the `set_load` that ends the fault failed. The answer was cut off in the output, and `overloaded` is the documented one. | `overloaded` is repeated, and any other answer fails the run. The load was also lowered from 3,000,000 to 1,000,000 transfers a second, because players had waited 54 s of the allowed 60 on a core that other work shared. It was then put back. At that load one run timed out on shared cores, and the longest waits of the others were 22 to 34 s, or more on shared cores. One run with `server.boost_late_ticks = false` had 9 s: servers budget real time for the cores that they had at their start. |
| `status` had generation and snapshot 0 while a cluster from a backup was `starting`. | Allowed in that state and fault only. |
| One rollback in `delay_cuts`, at a load average of 220. | The checker ran `status` before it healed the partition, which took 1.3 s and stretched 0.25 s to 1.65 s. It now heals at once. That is still below the timeout of 2 s; the rest was not isolated, and the next `status` commands took up to 5 s. |
| A character was 777 gold short in one export. | That gold was in a faulty handler's request, which the model did not know. Only such a message, to one of the fault's two characters, counts as the sender's. |
| The checker set the affinity of a server that it had killed. | It compared two outputs of `status`, and now compares pids. |
| At 5cd8eaa, each panic of a handler came with a tick gap of 142 to 182 ms. | The nodes had inherited `RUST_BACKTRACE=1`. The checker turns it off, and the gaps are gone. |
| At 5cd8eaa, the `hosts` run had six tick gaps of 100 to 129 ms. | Five fell in the half of the time in which another run saturated a core. Saturation now runs after the rest. The next two `hosts` runs had one gap above 100 ms, so that was not the only cause. |

### Result

Each row is one seed of `checker/check`, with b46cedc and 8876dff as the earlier binaries. The first four shared 8 cores with
other work, and had no limit on tick gaps. The others had 24 cores, with priority.

| Commit | Seed | Reports, beside the checker's own mistakes above |
|---|---|---|
| 70b153f | 1 | `up --restore`, `repair` with TLS, and the quarantine after a cold start |
| e7e8508 | 2 | The quarantine after a cold start |
| 62bff07 | 3 | Two rollbacks for one machine; the timeout under saturation |
| 62bff07 | 4 | None |
| 5cd8eaa | 1 | The tick gaps above |
| 8b76840 | 1 | Two rollbacks for one machine; a tick gap of 111 ms by b46cedc |
| 8b76840 | 4 | A tick gap of 103 ms in `hosts`; one of 120 ms by b46cedc |

The last two had 414 faults, 256 rollbacks, 551,486 durable and 59,518 lost actions, and 2,229 exports, of which 1,578 had
assets in flight and 953 had migrating objects. Neither was repeated to get a pass.

Two rollbacks for one machine looked like a regression, since three earlier rounds of 556 faults had none. In 100 kills of a
machine with each binary, side by side, 8876dff had one and 8b76840 none. The leader waits 15 ms for the machine's other
servers, and longer only once it has seen two of its processes exit. Why that failed in these cases was not traced.

### Installation

At 8b76840, each in a fresh clone with an empty target directory. A `demo` passes if it prints its addresses, serves the
dashboard and the page, and exits with status 0 on SIGINT.

| Command | Result |
|---|---|
| `cargo run --release -- demo` | Passes |
| `cargo install --git file://… lumen-reach`, and `demo` after the clone was deleted | Passes |
| `cargo package --workspace --no-verify`, `cargo install --path` of the unpacked crates with `patch.crates-io`, and `demo` | Passes |
| `cargo test --workspace` | Two tests still expected the earlier number of relays. In a warm checkout the other 484 passed, and those two pass since their correction. |

## After the exit probes and the changes to compaction

The checker was unchanged, and ran at c344201 on thin-LTO binaries, on 18 cores that were 82 to 98% busy in the first 35 s. The
earlier binaries were a10e39d and b46cedc. No run was repeated to get a pass.

| Run | Faults | Rollbacks | Durable actions | Exports | Longest tick gap of c344201 | Reports |
|---|---|---|---|---|---|---|
| `checker/check 1` | 207 | 129 | 267,333 | 1,146 | 93 ms | A tick gap of 138 ms by b46cedc |
| `checker/check 4` | 207 | 118 | 266,636 | 1,265 | 80 ms | None |
| `kill_machine`, 50 times in each of 12 parallel runs | 600 | 561 | 315,981 | 1,440 | 68 ms | None |
| `attach` on five machines, twice | 14 | 12 | 61,688 | 278 | 60 ms | None |

The gap of 138 ms was reported 5.5 s into an upgrade run, before the change of binary. That release does not log gaps, and the cause was not isolated.

### Two rollbacks for one machine

The defect is too rare for random kills alone to show a fix, so a scratch fault made the second exit slow. Half of the first two rows' runs used relays.

| Fault | Double rollbacks at a10e39d | At c344201 |
|---|---|---|
| `kill_machine`; about half of the kills ended two servers | 2 of 600 | 0 of 600 |
| One server is stopped, its neighbor is killed, and 300 ms later so is the first | 20 of 20 | 0 of 20 |
| The same, but the first keeps running until it is killed | Not run | 5 of 5 |

The last row is by design, since a running server answers the probe. The 500 ms cover slow exits after one kill, and not separate kills.

The 600 kills at a10e39d also had one tick gap of 266 ms, on a server that had just received four shards. No other server logged a gap, and the cause was not isolated.

### Other observations

| Observation | Cause |
|---|---|
| With every relay killed, or paused, for 36 s, six servers had no rollback. | A cluster of that size connects directly instead. The case above 256 servers on a host was not tested. |
| After the power loss of all five machines, the stores logged `ignoring the rest of a file` 75 times, for long-closed files too. | A closed file's trailer is not synced, which would explain it; the bytes were not inspected. Every replica passed `snapshot verify`. |
| Two fault runs with `retention.period_s=1` and `retention.max_store_bytes=8000000` timed out waiting for `status` to have no warning. | That budget is too small for this world, so its warning stayed. The growth looked like a regression of compaction, but in 240 s without faults a store reached 17 to 20 MB, and 20 to 21 MB at a10e39d. |

## Repeating CI under load

After [a race failed CI](quarantine.md), each stage was repeated at a load average of 50 to 85 on 32 cores. One pass had been too little
evidence: that race showed in one abort of 40. The repeats also found [a defect of the supervisor](process-supervision.md#a-stop-that-looked-like-a-crash).

Three checks were changed after they failed. A model that had not written the changes accepted each as being as strict.

| Failure | Change |
|---|---|
| The checker allowed a quarantine's warning only after the server's exit. The fix reverses that order. | The warning must follow the request for the fatal handler, and precede the exit by at most 2.5 s. The first replacement had no such bound, and was rejected. A saved timer must now end one server too. |
| A test of `zone split` found its character in another zone, in 1 of 12 runs, and in 2 of 3 with a hundred times the migrations. | The world's background load had moved it. That test's world has no random migrations; its assertions are the same. |
| A test of `repair component` found two ledger entries in reverse order, in 1 of 12 runs. | The same. The character had moved from shard 0 to 12, and entries are sorted by ids from each shard's counter. The manual now says so. |

The checker allows one exit for a spinning timer, although a starved host may have two. Its full run needs idle cores anyway, for the limit on tick gaps.

## After the changes to the quarantine

The engine was 32c6e33 with thin LTO, on 32 cores. No run gave a wrong answer or lost a durable action.

| Run | Faults | Rollbacks | Durable actions | Exports | Reports |
|---|---|---|---|---|---|
| `checker/check 1` | 207 | 120 | 258,792 | 1,236 | A timeout in `saturate` |
| `checker/check 5` | 207 | 119 | 263,305 | 1,192 | None |
| `attach` on five machines, twice | 14 | 14 | 58,647 | 217 | Two tick gaps of 102 ms, on a host with 29% steal time |

`block_in_timer` is now a fault of the checker. The others below were scratch faults.

| Fault | Result |
|---|---|
| A saved timer blocks: 20 times alone, 6 without a supervisor, 20 with the leader killed or paused | Always two exits and two rollbacks |
| It aborts within about 0.3 s of a kill or pause: 46 times of the leader, 16 of two voters | Always one exit and one rollback. Two runs then timed out, because `status` names only 16 quarantined handlers. |
| Busy servers are paused: three in succession, six times; all for 17 s, twice | No quarantine |

### A healthy system is quarantined

Two, three or all six servers ran for 20 s at nice 19, on one core with three busy loops, and with `tick_cpu_ms = 35`.

| Build | `server.boost_late_ticks` | Runs with a wrong quarantine |
|---|---|---|
| 32c6e33 | Off | 5 of 16, each with three starved servers |
| 32c6e33 | On | 0 of 14 |
| c344201 | Off | 0 of 14, but in one the watchdog ended a server |

The leader assumes that starvation would not stall a shard's heir in the same handler. But a starved server is most likely inside the
system that takes most of its tick, and the heir can be starved too. In the case inspected, shard 10 went from one starved server to another and back.

The last eight runs of each row ran all at once and overloaded the host, by mistake. They had four of the five quarantines, and 13 others of them timed out.

### The timeout under saturation

Fifteen players had a new durable action within 14 s. The other sent 12 `hello` frames and got one `sync`: the checker drops a connection
that is silent for 2.5 s. The cause is the one suspected before: real-time ticks starve the other nodes of the core. Four more runs of each variant had a core each.

| Build | `server.boost_late_ticks` | Longest wait of a player, s | Timeouts | Longest tick gap |
|---|---|---|---|---|
| c344201 | On | 25, 32, 62, 65 | 0 | 13 s |
| 32c6e33 | On | 24, 62, 64, 68 | 2 | 13 s |
| 32c6e33 | Off | 3, 3, 6, 9 | 0 | 0.4 s |

The timeout of 60 s starts 10 s into the fault, so a wait of 68 s can pass.

## After the fixes for starvation

The engine was 44cae27 with thin LTO, on 32 cores. No run gave a wrong answer or lost a durable action.

| Run | Faults | Rollbacks | Durable actions | Exports | Longest tick gap | Reports |
|---|---|---|---|---|---|---|
| `checker/check 1` | 208 | 124 | 256,825 | 1,231 | 64 ms | None |
| `checker/check 6` | 196 | 116 | 254,708 | 1,316 | 72 ms | A refused `zone split`, and two of coverage in the run that it ended |
| `attach` on five machines, twice | 14 | 12 | 60,000 | 290 | 61 ms | None |

The author of the fixes repeated the two failures above with the same scratch faults, and this check confirmed the figures from those logs.

| Fault | Figure | 32c6e33 | 44cae27 |
|---|---|---|---|
| Three starved servers without real-time priority, ten runs of each build at a time | Runs with a wrong quarantine | 20 of 20 | 0 of 20, with 80 faults |
| `saturate`, four runs | Longest tick gap, s | 2.6, 5.6, 6.1, 8.0 | 0.38, 0.44, 0.51, 0.53 |
| | Longest wait of a player, s | 32, 38, 41, 49 | 6, 7, 9, 11 |

The 80 faults cost 399 rollbacks, which that fault does not limit. Their longest reported tick gap was 13.7 s, so they are no evidence
about the watchdog's rule for 15 s in one handler. With six servers on one core, `saturate` now turns real-time ticks off, so it does not test a smaller budget.

### A split before the refill

In part 6 of seed 6, `split_in_half` left all shards on three servers. The other three were readmitted, `status` had no warning, and about 0.3 s later
`merge_and_kill_leader_machine` began with `zone split 0 --cells 4`. The balancer samples once a second and had not refilled them, so the command failed with
`zone 0 needs 3 more cells, but only 2 other servers have shards`.

[That refusal is documented](../../docs/cli.md#zone-split-and-merge), so the race is the checker's: it does not wait for enough servers to have shards.
The run ended after 19 s and 12 exports, none with assets in flight or a migrating object. It was not repeated, and its last 12 faults ran with seed 1.

## After the watchdog's change to one thread's CPU time

The engine was 8c37df9 with thin LTO, on 32 cores. Each run was made once, and none had a violation.

| Run | Faults | Rollbacks | Durable actions | Exports | Longest tick gap |
|---|---|---|---|---|---|
| `checker/check 1` | 208 | 122 | 258,155 | 1,262 | 63 ms |
| `checker/check 6` | 208 | 121 | 267,345 | 1,391 | 71 ms |
| `attach` on five machines, twice | 14 | 12 | 60,682 | 249 | 61 ms |
| Three starved servers without real-time priority, 20 runs at once | 80 | 392 | 208,322 | 1,211 | 13.6 s, with no limit |

The change's author ran the last row, and this check confirmed it from the logs. No node's log in the last two rows has a panic or a quarantine.
No run distinguishes the new rules from those of 44cae27, which had no wrong quarantine either, and no reported gap reached 15 s. Only unit tests cover the difference.

Since 155f8b2 the checker waits before a split until enough servers have objects, which removes [the race above](#a-split-before-the-refill).
A model that had not written that change accepted it as being as strict. The command still has one attempt, the count of cells is still checked,
and too few owners after 60 s is a violation of P6. Seed 6 again ran `merge_and_kill_leader_machine` directly after `split_in_half`.

At that commit the checker had also caught each of 13 deliberate defects; the two of view replicas were not tried. Of the 149 fault scenarios,
run directly and with relays, 297 of 298 were valid; `short-pause-server` missed [two background rates](benchmark.md#low-rates-in-short-runs).

## After the redesign

Since 0d98a56 the engine got histories, a scheduler by time, routers and markers, store reports, gateway affinity, binary views, a spatial index,
probations, a bulk budget and certificates with roles. A model that had written none of it checked P1 to P6, the client protocol's rules,
the rollbacks that each failure may cost, the outbox and the upgrade from 0d98a56. The builds used the dev profile, on 32 cores that other work shared.

| Commit | Clusters | Load average | Runs | Faults | Rollbacks | Durable actions | Exports |
|---|---|---|---|---|---|---|---|
| 9659999 | Mostly three voters and routers | 50 to 87 | 13 | 180 | 126 | 400,736 | 1,759 |
| 625263f | Mostly four voters, direct; 14 routers; TLS | 57 to 87 | 15 | 200 | 123 | 296,886 | 1,396 |
| 0f520ab | Overlaps with four and five voters; 14 and 16 routers; saturation | 10 to 25 | 14 | 137 | 186 | 211,831 | 1,445 |
| 1bc0ec9 | Every fault but saturation, with seeds 21 and 22 | About 25 to 40 | 28 | 415 | 278 | 628,254 | 2,848 |
| 167f782 | The same with seed 23; no failure | About 27 to 50 | 13 | 201 | 132 | 274,573 | 1,195 |

No run gave a wrong answer, lost a durable action or exported an inconsistent snapshot. `checker/check` passed in one run at the first and the last two
commits. The seven upgrades passed, and so did 0d98a56's 12 conformance tests of its Python SDK against 625263f.

### Failures

| Commit | Report | Cause |
|---|---|---|
| 9659999 | Two runs timed out waiting for `status` to have no warning. | Probations of 160 s. 230f00a makes the checker end them. |
| 9659999 | The same with TLS. | `status` now warns about the checker's certificate of 30 days. It now has 365. |
| 9659999 | Five tick gaps of 101 to 117 ms in `hosts`. | Not isolated. Its user namespace has no real-time priority, and the host was overloaded. |
| 625263f | `kill_minority` and `pause_minority` blocked four voters. | The checker took two of four for a minority. It now takes one, and both runs pass. |
| 625263f | One rollback in `delay_cuts`. | The server was silent for 2 s. The checker stalled repeatedly during its partition of 0.25 s, which probably stretched it; the history has no time of the heal. |
| 0f520ab | Six tick gaps of 100 to 124 ms. | The host: all were in one second, in five separate clusters. |
| 1bc0ec9 | `compare_after_long_undo` timed out with both seeds. | That commit blocks a rollback while every store is full. The fault now requires that state and its reason, and the same comparison once the disks are freed. Both runs pass. |
| 1bc0ec9 | Two probations without a cause. | The new check took the warning for early, because the checker's poll found the exit later. The same history now passes. |
| 1bc0ec9 | A tick gap of 108 ms in `hosts`. | Not isolated. The checker itself stalled for 0.26 s just before. |

The checking model made these four corrections of the checker itself. Another accepted that of `compare_after_long_undo`; the rest had no second reader.

Of 57 fault scenarios at 625263f and 16 at 1bc0ec9, two were not valid, each for [two low background rates](benchmark.md#low-rates-in-short-runs):
`wipe-disk-then-restore` with 77 of 80 spawns, and `slow-disk-then-power-loss` with 38 of 40. To look for a regression, these two and `short-pause-server`
then ran six times with each build. All 18 were valid with 0d98a56, and 17 with 1bc0ec9, which again had 38 of 40. That is too few to tell.
By calculation, the zones' rounding gives 38 spawns in a sixth of the spans that have 39 ticks instead of 40.

### Checks that were changed after they failed

| Change | Verdict | Now |
|---|---|---|
| Each fatal handler's fault ends with `handler release`. | Weaker: no quarantine met a later fault, and the release was not checked. | Two quarantines stay until a third is due. Each must still refuse a request, also after a cold start, and accept one after the release. |
| The checker's workload has three voters. | The same cluster as before, but no longer the default. | Half of the full check's parts have four. |
| The checker ends probations with `server undrain`. | Weaker: it hid the probation of a healthy server. | One for failures needs two faults of that server. One for slowness is not judged, since a loaded host causes it too. |
| The outbox's order is checked within each branch. | The same without a restore. | |
| `fair_queue` forgets a flow within 1,200 ticks instead of 100. | A looser bound, for a cost that now decays by 1/256 a tick on purpose. A flow that is never forgotten still fails it. | |
| A test of the configured repair rate replaces that of the ramp. | As strict: the same tolerance, and the ramp is gone. Another test covers late ticks. | |
| `a_message_larger_than_its_queue_arrives_intact` uses managers. | As strict: the same message, lane and size. | |
| `routed.rs` replaces `relayed.rs`. | Eight tests are the same. Weaker: the limit on a mesh's sockets, the backoff of failovers and the answers to direct copies lost their tests. | `router/tests.rs` has those three. |
| The same, for `retransmissions_and_their_answers_bypass_an_isolated_relay`. | Its successor breaks two links instead of five, because servers no longer open detours. | Nothing tests those five links. |
| `a_restore_outlasts_a_crash_and_keeps_later_snapshots` ignores `before-restore-of-N`. | Weaker: it allowed any number of them. | Exactly one. |
| `a_push_during_a_restore_reports_no_fork` replaces `a_push_during_a_restore_waits_for_it`. | Deterministic, but no push had to succeed during a restore. | Both. The earlier one passed five times out of five. |
| `missing_shards_block_without_an_older_base` starts a second store. | Stricter: it also requires the new blockage. | |
| `open_snapshots_are_bounded…` expects 12 instead of 3. | As strict: exact counts, and the limit is still 16. | |
| The stores' harness takes a `StoreReport` for a reply. | As strict about durability. It does not require the deferred acknowledgement; `the_servers_reports_suffice_when_no_store_report_arrives` does. | |
| The managers' fake stores keep their placement across a restart. | No assertion changed, and real stores now sync their generation. | |
| [Two tests of stores](histories.md#checks-changed-after-they-failed) leave out the `pins` file. | The same for every other file. | |
| `new_work_does_not_inherit_an_unused_rate` uses a preload instead of a tool's read. | As strict: the same bounds, on work that is charged in full. | The discount of a tool's read has no test. |
| The benchmark excuses tick gaps under `slow_cpu`. | Right: that new event throttles the process. | |
| d643e88, before 0d98a56: the simulator excuses the tick gaps of a server whose shards are all exchanged. | Right for the time without a shard, but it excuses that server for the whole handoff. | Unchanged. |
| 3208225, before 0d98a56: the simulator damages another store only once the last has repaired its corruption. | A narrower schedule, with the same checks. Two damaged replicas at once are outside the fault model. | Unchanged. |

Tests that were deleted with the scheduler's, the throttle's and the relays' other mechanisms were not compared one by one.

## The release check

Since 0984666 the engine got columns and blocks of format 2, range patches, catch-up passes in handoffs, chunked scans, parallel loading,
differences of placements, tags, shared rings, new rules for lateness, and authorized writes. A model that had written none of it read the code of
all but the rules for lateness, and found no wrong answer. It then checked P1 to P6, the client protocol's rules, each failure's cost in rollbacks,
overload, the outbox and the upgrade from 0d98a56. The builds used the `quick` profile, on 32 cores with a load average of 6 to 224.

| Commit | Run | Count | Result |
|---|---|---|---|
| 8c40773 | The checker with seed 31, and one grid | 201 faults and 41 signals; 149 rollbacks, 307,262 durable actions, 1,311 exports | One timeout, by a fault of the checker |
| 9cf04ab | The checker with seeds 32 to 35, some runs of 31, 36 and 37, and two grids | 888 faults and 97 signals; 647 rollbacks, 1,297,926 durable actions, 6,273 exports | Three of 68 runs had long tick gaps |
| 9cf04ab | `scripts/run-faults`, direct and with routers | 298 | One missed rates |
| 9cf04ab | The reproductions of 0d98a56's faults | 15 | All pass |
| 9cf04ab | The simulator from seed 2,000,000 | 20,000 | One needless rollback |
| 9cf04ab | `--routers` from 2,100,000, and with only partitions from 3,000,000 | 10,000 and 12,000 | None failed |
| 9cf04ab | `--machine-losses` from 2,200,000 | 2,000 | Three timeouts |
| 9cf04ab | All four disasters, from 2,300,000 | 5,000 | None failed |

No run gave a wrong answer, lost a durable action or exported an inconsistent snapshot. Each whole seed included TLS, 14 routers and an upgrade.

A grid was `attach` on 16 loopback hosts with 20 servers, for 150 s. A scratch script killed and paused machines and roles from two threads,
while a third ran drains and full snapshots. `attach` does not know of those pauses, and reported them as tick gaps in the first grid. The others had no such limit.

### Failures of the release check

Only the first was fixed.

| Report | Cause |
|---|---|
| `wipe_last_current_voter` timed out with four voters. | The checker paused two and waited for progress. See below; the same run then passed. |
| Four tick gaps of 107 to 156 ms in `hosts`, at a load average of 70 to 140. | The threads waited 66 to 147 ms in the run queue, and a user namespace has no real-time priority. Two other seeds on the idle host had at most 65 ms. |
| A tick gap of 212 ms, at about 200. | The first tick after a rollback took 36 ms of CPU time and waited 174 ms for a core. By the code, that tick gets no real-time priority: the booster learns its deadline only after the poll. |
| `kill-server-then-server` had 6,126 of 6,352 messages, and missed four more rates, at about 180. | Not isolated. On the idle host, eight runs each of 9cf04ab and 0d98a56 were valid. |
| Seed 2002727: a rollback after two of four gateways stopped receiving, with a failure timeout of 500 ms. | After the leader changed its router, directives arrived through the routers, so two servers stopped their direct copies. Their routed statuses were still lost. At the default timeout, 18 such one-way partitions caused no rollback. |
| Seed 2200670: three of four managers never joined after a cold start. | A voter was promoted, and within 100 ms another machine was lost for good and all stopped. Their logs still had the set of three voters, whose restart quorum includes the lost one. Waiting is safe, but it takes `manager recover`. The manual now says so. |
| Seed 2201822: a full snapshot had no reply after 60 s. | About a hundred were requested, and one finished every 0.9 s. |
| Seed 2201847: an action had no outcome after 60 s. | A backlog behind a queue limit of 1,000 bytes, with 1% loss. About seven actions a second were still becoming durable. |

### Checks that were changed since 0984666

The bodies of all 698 Rust tests were compared by token. Most differences are renames. These change what is checked; all but the last three rows followed a failure.

| Change | Verdict | Now |
|---|---|---|
| `statuses_and_directives_need_no_direct_route` was replaced, since keys need a direct link. | Weaker: no status had to pass a real router. | A status must arrive both directly and routed, as a directive must. |
| `a_mesh_replaces_silent_routers…` counts only the sends to one server. | Weaker: it ignored any other message. | It ignores only key shares. |
| `nodes_that_dial_each_other_at_once_lose_nothing` uses stores. | As strict: the same messages and assertions. | |
| The router's two tests of direct copies first exchange keys. | As strict: the same counts. | |
| 3552007: the test of an edited shape records the shape itself. | The same assertions. It no longer shows that `up` records it. | |
| The test of a typo gives `up` a `--set`. | Right: a plain `up` now restarts with the last valid file, which has its own test. A cold start must still fail. | |
| c2e9b91: browser tests ignore errors that match `connection to …ws://`. | As strict: no page or SDK has that text. | |
| 896fe40: a cold start may lie between a restore and a fork. | It allows that case, and also checks the fork's base, which it had not. | |
| 96601db | It fixed the engine and added a test. No check changed. | |
| 7d3c781: `RunUnrecordedGeneration` is caught in the scenario of a rollback. | That assertion existed and has moved. The defect now has one scenario instead of two; the other still runs without it. | |
| 7d3c781: two tests of stores send a placement first, or keep their file open. | As strict: the same assertions. | |
| 0f711ef: `wipe_last_current_voter` leaves a quorum running. | The same for three and five voters, which alone test the restart rule in this fault. The checking model made this change, and another accepted it. | |
| A store's unknown format version is 3 instead of 2. | As strict. | |
| The tests of the pacer, the cut interval, retransmissions and mailboxes follow their new rules. | They still assert exact values. | |
| `a_router_cannot_send_in_the_name_of_the_leader…` and `a_control_message_without_a_tag_is_dropped` replace the test of `may_be_routed`. | They send real frames, but not each of the four privileged messages. | |

The golden archive `format-3` has blocks of format 2, but no golden backup had. `format-2-blocks-2` does. All three archives and all three backups open.

On five virtual machines with routers, `attach` found no violation at 9cf04ab under nine faults, which included a power loss of all five.
[The manual](../../docs/performance-cluster.md#the-independent-check-on-5-machines) has its counts.

## The eighth release

A model that had written none of the code listed 46 promises, and wrote its own game and clients with every new feature. Its clusters ran on tmpfs at a load average of up to 550,
so it judged no tick gap, and ignored warnings of starvation.

| Check | Commit | Result |
|---|---|---|
| Its record, while the fixes landed | Several | 330 rounds of faults and 984,000 durable actions, with none lost or duplicated. It found a false gap in `transfers follow`, and a warning that never ended. |
| The same after the last fix | `72700282` | 88 rounds and 160,233 durable actions, with no violation |
| Worlds that `7758c1f5` and `2becd8e6` wrote under load, after `down` and after SIGKILL | `72700282` | Equal exports after the upgrade |
| 1,900 new seeds of the simulator | `fec58286` | In two, the transfer log lacks the abandoned branch of a fork from old disks, which is a known issue. |
| 201 reproductions of earlier bugs | `fec58286` | See below |

One reproduction fails as it always has, with a cold start from old disks. Two did not pass beside the test suite, and passed alone without a fix: one timed out, and in the other
a partition of 0.8 s put a server on probation. That one is not traced.

## The ninth release

Models that had written none of the code made these checks. Their host was busy, so no record was judged for tick gaps.

| Check | Commit | Result |
|---|---|---|
| Records of clients' requests under faults | `500a49f8` | 11 runs, 169 faults and 162,804 durable actions, with no violation |
| The same with eviction | `19faca70` | 2 runs, 23 faults and about 19,500 durable actions, with no violation |
| The same after the last fix, with patches, restores, subscriptions, bans and the transfer log, but without backups, forks, spaces or jobs | `15a4cac9` | 36 runs, 447 faults and 410,926 durable actions, with no violation. Four runs logged the refusal of outdated cold rows. |
| The demo from a clean clone, and the first guide with a git dependency | `45bf9220` | Passed. The guide's first run failed at `down`, at a load average above 360. |
| The examples and the checker's game of `051e3d73`, unchanged; its five SDKs | `45bf9220` | They compile and run; 302 of 302 tests pass |
| Seven golden worlds and eight backups of formats 1 to 6; an upgrade from `051e3d73` under load | `45bf9220` | All open whole |

The developers ran these:

| Check | Commit | Result |
|---|---|---|
| 316 reproductions of earlier bugs, at load averages of up to 680 | `500a49f8` | 288 passed; see below |
| 293 of them again, without those that start the most processes | `15a4cac9` | 287 passed. Three lacked a tool, two missed their fork, and one failed as before. |
| `soak.toml`, 30 minutes with six crashes, beside other work | `2d6bb4d8` | Valid. All 1,511,702 actions became durable, the longest tick gap was 86 ms, and the main number 328 ms. |
| 1,500 new seeds of the simulator | `2aa5b337` | None failed |

Of the other 28 reproductions, 25 had lacked a tool, missed a time limit or missed their fault, and passed when a tester repeated them. One needed a longer timeout, and two had to delete `file-id` to cause their fork.
One [still fails](../bugs/servers-and-transport/fetch-restarts-on-slow-link.md). Two that start hundreds of processes are undecided: one did not finish its setup, and one passed only with a longer wait.

## Faults, scenarios and defects at 45e9bd8

A release build ran on 8 of 32 cores, which other work shared, at a load average of 130 to 330.

The checker's 17 runs had every fault, the acceptance tests and upgrades from e7b341b and acc2ba4: 244 faults, 174 rollbacks, 389,542 durable actions and 1,537 exports.
Only the run with 28 servers had violations: 29 servers, replacements included, had tick gaps of up to 626 ms. With more than two servers for each core, late ticks get no real-time priority.
The run queue accounts for all but 60 ms in 521 of the 526 logged gaps. Three more were pauses, and two, of 131 and 238 ms, were not isolated. The same faults on 14 servers gave no violation.

Of the 149 fault scenarios, run directly and with relays, 286 of 298 were valid. Eleven [missed a background rate](../bugs/tests/background-rates-missed.md), and one met
[a wrong check](../bugs/tests/bench-base-before-restore.md). With those fixes, eleven of the twelve were valid in two of two runs of a dev build.
`peak-pause-leader-then-kill` reached only 60% of its transfers with that build, whose servers logged overload. At a load average of 20 to 77 it was valid twice.

A scratch build enabled one deliberate defect in each run, under faults that were chosen for it.

| Result | Defects |
|---|---|
| Caught: 19 | The 13 that were caught before, `ReportBrokenChain`, `SkipReportQuorum`, `ReuseConnectionTerms`, `CompareRestoresByNumber`, `SealOnlyByMarkers`, `AcknowledgeByOwnSeal` |
| Missed in one or two runs: 7 | `SkipTermFence`, `SkipColdStartHistory`, `IgnoreFork`, `RecoverWithoutProof`, `RecoverRecordedSnapshot`, `ConfirmRecoveredSnapshot`, `RunUnrecordedGeneration`. No fault of the checker is written to cause a fork. |
| Not tested: 6 | The two of mirrors. The scratch build passed no defect to routers, which `KeepLostRouter`, `RequireForwarder`, `SkipDirectCopies` and `SealPartialMarker` need. |

## The faults of the checker

| Faults | |
|---|---|
| Processes | Kill and pause of each role, a minority or a majority of the voters with the leader, a machine, random pairs, two stores, and every node; pauses of 0.8 s; SIGABRT; clock steps of up to 400 days |
| Game code | A panic, an abort and a hang in an action, a request and a saved timer; a saved timer that blocks; a system that hangs; a cold start with a quarantined timer |
| Damaged disks | A wiped, stale or corrupt store or manager, with a server's loss or a cold start; no current replica or voter; a store that cannot catch up; all stores stale; all managers stale; all disks empty; power loss of every node during slow syncs |
| Failing disks | Slow, hung and full: one store, the leader's machine, all stores, all managers; a rollback with megabytes of unsaved changes; a store whose reads fail or hang during a rollback, an export and a rebuild; a cold start at which no store can read |
| Five-minute interval | The loss of the leader's machine, a wiped store and a drain, each of which must heal without a periodic snapshot; `down` with unsaved play |
| Network, by hook | Each role isolated, or able to receive only; eight kinds of broken link; a link that stays broken; two halves; 5% loss; cuts that miss a server; late payments to a migrating character |
| Network and disks, by kernel (`hosts`) | Packets dropped to, from or between machines; blocked ports; TCP resets; a machine's power loss; file systems that are really full |
| Operations | Drain, `server add`, `machine replace`, `migrate`, full snapshot, zone split and merge, a kill during a drain, full snapshot, split or merge, `down` and `up`, `manager recover`; `repair` during a kill |
| Restores | `snapshot restore`; with one `up --machine` for each machine, `--restore` with a late machine, and `backup restore` after the loss of everything |
| Overlaps | Three random kills, pauses, partitions or failing disks at once, during `snapshot create`, a drain, `backup push`, a restore with its undoing and redoing, and a random tree of restores that some players miss |
| Recoveries | `manager recover` twice after a restore, on a lagging machine that returns first, with a store that cannot read, and after the replica groups have changed; a staggered cold start with old disks; another world's directories, also at a cold start |
| Overload | A client that floods and acknowledges nothing; one that stops reading; full queues between servers; all nodes on one core with 3,000,000 transfers a second, alone and with a kill |

## What the checker requires

| Promise | Check |
|---|---|
| P1 | `status` is never behind a `durable` notice or an earlier `status`. Nothing becomes durable without a quorum. Without current data the cluster blocks, names the cause, and continues when the data returns. Every export of a snapshot is the same, payloads and components included, and each created one outlasts the run. |
| P2, P3 | Each export matches its ledger, and has each object and item once. No result has an epoch below one that its gateway had sent, or that any client had seen before its connection opened. In a world that is held still, a full snapshot after a rollback equals the deltas before it. No audit or recount of the engine fails. A run fails unless some exports have assets in flight and migrating objects. |
| P4 | `max_tick_gap_ms` stays within 100 on each server that was not paused or overloaded. |
| P5 | In every export, each character holds its initial goods, plus every action that is durable up to that snapshot, plus some steps of those that were under way, and nothing of a lost or revoked one. No frame contradicts an earlier one, and `restored` revokes exactly what the world lacks. Each trade matches its offer, which closes once. Every action gets an outcome. A `repair` applies once, or at most once if it fails. |
| P6 | One rollback at most for each fault that involves servers, two for a saved timer that blocks, and none for any other. No character is ever `not_found`, and no node panics. Within 60 s of each fault every player has a new durable action, and within 60 s of the repair `snapshot verify` finds every replica intact. Overload is refused, and peak memory then stops growing. A failed handler has no effect, and is quarantined on its own object only, until `handler release`. A probation for failures follows at least two; the checker ends it with `server undrain`. |
| Transfer log | `transfers follow` runs throughout, and is killed every few seconds. Its output has no contradicting repeat, and a gap only up to the end of full disks on every store, or up to a `backup restore` or an upgrade from a release without a log. A second read at the end has every record of the first. Each durable action's records are its effect, a lost one has none, and exactly the restored ones are revoked. The records between two exports explain each character's change, and the indexes find them. |
| Outbox | During eleven faults and an undone restore, each durable event is delivered with one id and in the order of its shard, and no other event is delivered, even provisionally. |
| Subscriptions | During a machine's loss, a gateway's pause, a restore or a split, every player subscribes, chats and sends inputs. No line is repeated in a generation, and all agree on the lines' numbers. At rest, subscribed assets equal `inspect`, all have the same quotes, and every input is echoed. |
| Patch | Repeating both commands finishes it. Then only the new build's servers run, and its step has run once in each zone. Unless a server has failed, no accepted action is lost. |
| Upgrade | All of the above across the change of binary, with every released setting. Retained snapshots keep their names and contents, and backups of both releases restore to the same objects. |
| Interface | The commands, actions and JSON shapes that a player or a fault needs; views without a repeated object; replaced and evicted sessions; bad tokens, frames, actions, commands and configuration. |

Its unit tests falsify a correct history in 82 ways, so that each check fails at least once.

## The checker's faults

| Area | Faults |
|---|---|
| Processes | Kills and pauses of each role, a machine, a majority of the voters, and every node; clock steps |
| Game code | Panics, aborts and hangs in actions, requests, saved timers and systems |
| Disks | Wiped, stale, corrupt, slow, hung, unreadable and full ones; power loss |
| Network | Full and partial partitions and packet loss, by hook or, with `hosts`, by the kernel |
| Operations | Drains, machine changes, zone splits, repairs, restores, backups and `manager recover`, also during other faults |
| Patches | In each of five stages: a kill of the command, the leader, an old server, a standby, a store or a gateway; a power failure; an old server's partition. `up` then runs with either binary. |
| Overload | Clients that flood or stop reading, full queues, and all nodes on one core |
