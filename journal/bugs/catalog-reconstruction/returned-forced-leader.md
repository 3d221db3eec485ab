# The survivor of an interrupted `manager recover` deposed a working leader

**Found by** an independent model tester of the recovery fixes.

**How it showed.** The survivor lost power after it had forced the quorum, and before it had started a generation. The old managers returned and ran the world.
When the survivor booted, the world rolled back and a finished drain was undone.

**Cause.** The forced log has one voter and a term from the wall clock. So it needed no peer at a restart, and outranked every other log.

**Fix.** An ordinary restart counts such a log as an empty disk. The file stays until the manager joins a quorum, and a repeated `manager recover` uses it. The log is recognized by
its pending recovery and a term 2²⁰ above its history's first, so the format is unchanged. Asking the peers for a working leader first was rejected: at a cold start there is none yet.

**Test.** `the_manager_of_an_interrupted_recovery_deposes_no_leader_when_it_returns`, with and without a cold start.

**Cost.** If the survivors restart before the recovery has started a generation, the operator must repeat the command.

A forced leader that was only paused or cut off is [another entry](../servers-and-transport/paused-survivor.md).
