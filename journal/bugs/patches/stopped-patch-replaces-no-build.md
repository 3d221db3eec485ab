# A machine that missed a stopped patch of code joins with the old build

**Found by** an independent model tester of the operator's tools, in the code. **Open.**

**Cause.** Builds with the same types may share a world, which a rolling patch needs. Only a live patch lists the others as replaced.

**Rejected.** The first snapshot after a shutdown could replace every other build if all members have one. But a shutdown does not say that a patch is meant.
A cluster whose hosts have different executables, as for two processor architectures, would then lose the hosts of one kind for good whenever those start late.
And a machine that starts in time with the old build would still join, since the members then differ. A complete fix needs the operator to name the intended build, which only `patch prepare` does.

**Test.** `known_issue_a_server_that_missed_a_stopped_patch_of_code_does_not_join` is expected to fail.
