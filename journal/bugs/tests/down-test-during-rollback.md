# A test ran `down` during a rollback

**Found by** a model that repeated the command-line tests at a load average of 130 to 330 on 32 cores.

**How it showed.** `down_stops_the_nodes_of_another_pid_namespace` failed in 2 of 3 runs, with "the world rolled back during the shutdown".

**Cause.** The test stops a machine, and waited only until `status` had the next generation, which is before that generation runs.
`down` [rightly reports](../commands/down-loses-actions.md) a rollback that is still loading. The load took 0.4 s in one failed run.

**Fix.** The test first waits until the state is `running`. Its assertions are unchanged. The other tests that expect `down` to succeed after a server's loss first wait for a snapshot.

**Test.** The same one.

**Cost.** None.
