# A fatal handler on a new object was never quarantined

**Found by** an independent model tester.

**How it showed.** A saved timer sent a request to a new key, whose handler called `_exit`. The world rolled back until an operator stepped in. With `abort`, it cost three rollbacks and the handler on all objects.

**Cause.** The leader waits for the same handler to fail on the same object again. An object that no snapshot has gets another id in each generation, so no report repeated. The same holds for a first message, the timer or tick handler of a new object, and the systems of a new space.

**Fix.** A key's first request runs under a hash of the key, in reports and in quarantines. For all other objects the leader counts the handler alone, and quarantines it on all objects once it was interrupted on six objects in six generations within 20 ticks, or stalls three servers at once. The tracker now has the generation, since a killed machine ends several servers in one. Zones and the objects of world creation do not count: their ids are stable, and a kill most likely interrupts a zone's heaviest system.

**Measured** on a busy host. A new key with `_exit`: 3, 3, 5 and 5 rollbacks, and 3, 3 and 4 for an existing object. The excess over three is probably the next rollback overtaking a supervisor's report. A first message with `_exit`: 6.

**Rejected.** The home zone's object as the key's identity would refuse every new key of that zone. An identity such as "new in this shard" ends with the next snapshot, so the handler would be fatal again under the object's own id.

**Tests.** `the_handler_of_a_new_key_has_one_id_in_all_generations`, and `an_interrupted_handler_is_quarantined_if_each_replay_gives_its_object_another_id` with its twin for stalls.

**Cost.** A report has one more field. A handler that is fatal on one new object without a key is still quarantined on all objects.

**Exits that are far apart.** A model's review noted that a handler which calls `_exit` on a new object every few seconds, at random, repeats no tick and so was never quarantined. Without the window of 20 ticks,
six outside kills would blame a popular handler. The supervisor therefore reports whether the process exited with a nonzero status, and six such exits count at any distance
(`only_exits_quarantine_a_handler_on_new_objects_while_the_world_advances`). Kills that far apart still count for nothing, but the world advances between them
(`known_issue_kills_by_a_handler_on_new_objects_quarantine_it_while_the_world_advances`).
