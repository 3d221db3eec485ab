# `manager recover` asks for a store that has just been removed (open)

**Found by** the simulator, in seed 32001449 with `--disasters lost-quorum,stale-cold-start,restore-tree`. It was not shown on real processes.

**How it shows.** The managers and one store were lost 100 ms after a machine's removal had finished. The command refused, and named that store and the removed one. Nothing is lost.

**Cause.** A removal finishes when the catalog has its last placement. The running stores still had the one before, so the proof counted the removed store as silent.

**Fix.** None was tried. The proof could leave out a store that the cluster directory no longer lists, but only if no command drops one from it before its data has moved.

**Test.** `known_issue_a_recovery_needs_no_store_whose_removal_has_finished`, expected to fail.
