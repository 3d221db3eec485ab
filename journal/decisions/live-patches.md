# Live patches

**Problem.** A build that changes stored types needed `down` and `up`: every connection closed, and play waited for the whole world to load.
Two builds with different types must never run in one generation, because they exchange objects and messages.

**Decision.** Each server gets a *standby* from the new build, which preloads and checks its shards while the old build plays.
`patch activate` pauses play at one snapshot, and starts a generation on the standbys from it. [guides/patch.md](../../docs/guides/patch.md) has the commands.

| Question | Choice | Rejected, and why |
|---|---|---|
| Where is the state? | In the placement: `Preparing`, `Pausing`, `Checking`, `Starting`, `Retiring`. A new leader and `manager recover` continue it. | In the command: an interrupted one would leave the world paused. |
| What is a standby's name? | A server name of its own. Patches alternate between two sets of names. | The old server's name: addresses, certificates and fencing assume one process for each name. |
| Is it a member? | No, so no snapshot waits for it and its crash causes no rollback. | A member without shards: it would exchange messages with the old build. |
| How do shards move? | One new generation, from a snapshot that has every accepted action. Its `sync` is `lossless`, so clients resubmit what it overtook. | Handoffs: old and new types would run side by side. |
| The last check fails | The old servers still have their state, and resume without a rollback. | A rollback to the final snapshot: it reloads the world. |
| The new build completes no snapshot | The old servers take the world back after five failure timeouts. | Waiting for an operator. |

**Evidence.** The simulator injects nine faults at each of five stages, and runs patches under random faults. Those found a standby's
preloaded copy being discarded as a spare one. `tests/patch/live.rs` and the benchmark's `patch` event run it on real processes.

**Cost.** A standby loads whole shards, so a host needs its servers' memory twice, and the last check recounts each shard.

## Who may change the world's types

**Problem.** The catalog stored the type hash, but a majority of servers with another one replaced it after any crash of all owners. So a
power failure installed whatever binary lay on the disks, and a service that still named the old binary undid a live patch.

**Decision.** The catalog has a lock beside the hash. `down`, SIGTERM to all machines and a restore open it, and the entry that completes the next
generation's first snapshot closes it. A catalog of an earlier release counts as open, because its `down` recorded nothing.

| Question | Choice | Rejected, and why |
|---|---|---|
| Who knows that `down` has run? | The catalog, and through its checkpoint the stores. | A file on each host: a host that missed `down` would disagree. |
| `down` is interrupted | A snapshot that completes a minute later closes the lock. | Leaving it open: the next power failure could change the types. |
| No server has the hash | The cluster blocks, and the nodes stay up, so that `down` can open the lock. | Stopping them, as for unreadable values: `down` would find no leader. |
| `up` runs the wrong binary of a live patch | It restarts the refused servers from the other binary, which `patch prepare` has recorded. | Blocking: after a power failure during an activation, no operator knows which binary is right. |
| A catalog reconstruction | Keeps the lock only if the checkpoint is of the newest generation and a server has its hash. | Always keeping it: an older checkpoint names the build before a patch, and `down` cannot open the lock until the reconstruction ends. |

## An old server that misses its retirement

The leader removes the old servers from the topology after two failure timeouts, and then sends them nothing. One that was cut off kept its memory for good.
Each server now watches its directory's `topology.json`, and exits once that and the leader both lack it. A supervisor that kills whatever the
file lacks was rejected, because an outdated copy of the file would then cause a rollback.

## Restarting a rack

The restart lease became a set. A machine joins it if the set then has one rack, one manager and one store of each group at most, and the other
servers have the memory and the CPU time. So a rack costs no more redundancy than one machine. The first restart's check of the build read the whole world from one host.
A limit of 1 GiB was tried, since a server checks a shard before it takes it from another build. On a world of 1.9 GiB, a build that could not read
one row was then installed on three of four machines, each with exit status 0. The fourth stayed drained, with the only server that could run that shard,
and nothing checks an object that migrates to the new build. So the first restart reads the whole world again, once for each build.

## Which executable `up` falls back to

Three defects showed on running clusters.

| Defect | Cause | Fix |
|---|---|---|
| With a poll period of 18 s, as at 250 hosts, two rebooted machines kept their refused servers. | A second loop polled at twice the period, and ended when the world was found running. | The one loop of `up` passes each status on. |
| A build that `down` and `up`, or `machine restart`, had replaced came back. | The record of the patch stayed for good. | `machine restart` rewrites it, and `up` removes it once the world runs on another executable. |
| An aborted patch of only code ran. | The new executable came first in the record. | It comes last. |

## The pause under `customer-slice`

Two of three runs [missed the 500 ms](earlier-figures.md#a-live-patch). The leader's stages, in ms:

| Run | `Pausing` | `Checking` | `Starting` | `durable_pause_ms` | p99 of a cold miss |
|---|---|---|---|---|---|
| 1 | 8 | 169 | 153 | 510 | 97 |
| 2 | 8 | 97 | 77 | 232 | 28 |
| 3 | 11 | 168 | 211 | 553 | 102 |

The pause ends when 99% of the players have had a `durable` notice, which is 60 to 190 ms after the new build's first snapshot. That remainder follows the
time of cold misses, so the likely cause is that the standbys hold only hot rows, and each player's first action waits for its character. That was not tested.
Untried: loading the connected players' objects during the preparation, and a final check that covers only the last delta's objects.

## What replaces the world's hash

| What replaces the hash | With |
|---|---|
| `patch activate` | That of the standbys. |
| The next start after `down`, or after SIGTERM to every machine | That of over half of the servers. Without such a majority, the stored one stays if a server has it. |
| A restore | That of the running servers, or else as after `down`. |
| `manager recover`, only if the stores' copy of the catalog is from an earlier generation or no running server has its hash | The most common one. |

The first snapshot of the new generation fixes the hash again.
