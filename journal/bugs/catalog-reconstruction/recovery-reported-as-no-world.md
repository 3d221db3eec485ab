# During a recovery, commands said that the world had not been created

**Found by** an independent model tester of the stores' fixes, as a lead.

**How it showed.** `machine replace` and `server add` failed with "the world has not been created yet" while `manager recover` ran.

**Cause.** A leader with an empty disk has no placement until it has rebuilt the catalog. Three callers took that for a new cluster: changes of the topology, operator actions and `down`.

**Fix.** They share one check, which gives the reason for which the cluster is blocked. The command still fails, and a repeat after the recovery works.

**Test.** `commands_name_the_recovery_that_has_not_rebuilt_the_catalog_yet`, on real processes.

**Cost.** None.
