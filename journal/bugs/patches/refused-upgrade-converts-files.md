# A refused upgrade converts the world's files (partly fixed)

**Found by** an independent model tester of the operator's tools.

**How it showed.** A patch changed both the engine and a stored type. `up` refused it, and said that the world was unchanged. The old binary could not open it again.

**Cause.** Managers and stores write the new formats when they start. The game's check runs later, on servers that need them to choose and serve a snapshot.

**Fix.** Each store records its engine's version in `run/`. If a local store has not run this one, `up` first reads its files, and checks the newest snapshot of each shard as a server would.
After a refusal no node has started. It goes on if the game can read the snapshot of `--restore`, or if a leader answers, because a machine that missed the upgrade has outdated snapshots.
The version of the files was tried first as the trigger. It misses a release that changes only an optional file.

**Tests.** `a_refused_upgrade_keeps_the_old_format` and `an_outdated_snapshot_does_not_refuse_an_upgrade`.

**Cost.** The first `up` with a new engine reads and checks the machine's shards once more, on one thread. A refusal waits 3 s for a leader.

**Open.** Every shard records all layouts, so every machine refuses a type that changed without a version. A value that cannot be read is only on the three machines with its shard.
The others start, and convert their files once their managers have a leader. They cannot wait for every machine's check, because a cluster must start with one missing.
Putting the old files back after a refusal would erase Raft votes and entries on which machines with another binary may have acted.
`known_issue_a_refused_upgrade_keeps_the_old_format_on_other_machines` fails once their catalog stays unchanged.
