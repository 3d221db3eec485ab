# A paused or isolated survivor continued an unfinished `manager recover`

**Found by** a model that fixed [the same bug after a restart](../catalog-reconstruction/returned-forced-leader.md), by reading.

**How it showed.** In the simulator, the survivor was paused before its first generation, and the old managers ran the world. Its return deposed their leader and
rolled the world back. So did a survivor whose repeated command had timed out.

**Cause.** Only a restart discarded the log of an unfinished recovery, whose term outranks every other.

**Fix.** A manager also discards it after 4 s without contact, and checks that before it sends anything. A leader has contact while it hears half of the stores or
of the servers, or the operator's choice; a follower while it hears its leader. It does not copy that log back from another survivor. A repeated command that
times out discards it too. Asking the peers first was rejected: an isolated manager cannot tell when its messages start to arrive, and the first one deposes the leader.

**Tests.** `a_paused_or_isolated_survivor_deposes_no_leader_when_it_returns`, `a_repeated_recovery_that_times_out_does_not_continue_the_interrupted_one`.

**Cost.** After such a pause the operator must repeat the command, even if no other leader exists. A survivor that is away for under 4 s, or for under 10 s before its
first contact, still continues, as the command is still running then.
