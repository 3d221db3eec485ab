# A refused upgrade converts the world's files (open)

**Found by** an independent model tester of the operator's tools.

**How it showed.** A patch changed both the engine and a stored type. `up` refused it, and said that the world was unchanged. The old binary could not open it again.

**Cause.** Managers and stores write the new formats when they start. The game's check runs later, on servers that need them to choose and serve a snapshot.

**Fixed so far.** The error and the manual no longer send the operator to the old binary. No handler has run, so the old game still opens the world if it is built with the new engine.

**Open.** Two fixes were considered, and neither was built. A check of the local files before any node starts sees only that machine's shards, so the other machines would
still convert theirs. Putting the old files back after a refusal would erase Raft votes and entries on which machines with another binary may have acted.

**Test.** `known_issue_a_refused_upgrade_keeps_the_old_format` fails once the catalog stays unchanged.
