# A removal waited for a failed store without saying so

**Found by** the developer of [a related fix](replace-of-full-store-hangs.md).

**How it showed.** With one store of four stopped, `machine remove` of a healthy machine waited and named no cause.

**Cause.** The wait is intended: the removal would leave two working replicas instead of three. Nothing reported it.

**Fix.** `status` warns `cannot finish removing store-3 until store-2 works or a machine is added`, and the command prints that warning. It continues once the store works.

**Test.** `a_removal_names_the_stopped_store_that_it_waits_for`, on real processes.

**Cost.** One more status request every 3 s during a change of the topology.
