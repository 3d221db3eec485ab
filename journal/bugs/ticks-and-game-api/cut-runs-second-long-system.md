# A cut ran a second long system before the heartbeat

**Found by** a model developer, who read the code for causes of a slow cut.

**How it showed.** On a fake clock, two systems of 1.2 s each kept their server silent for 2.4 s. Each is within the watchdog's limit, so such a rollback quarantines nothing.

**Cause.** A poll pauses after a long step, so that the heartbeat goes first. But a cut first finishes the current shard's systems, and neither observed that pause nor caused one.

**Fix.** A cut starts no system after a quarter of the failure timeout, which now includes a long step that no heartbeat has followed, and a long system in a cut is followed by the pause. The snapshot names the systems that remain.

**Test.** `a_heartbeat_separates_two_long_systems_although_a_cut_is_due`.

**Cost.** More snapshots of a game with such systems end inside a tick, or between two closures with one name, which [no other build resumes](../../../docs/patches.md).
