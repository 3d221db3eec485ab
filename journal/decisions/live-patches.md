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
